#!/usr/bin/env python3
"""After a forced recovery, a delayed "out of service" undoes a later value, and a working dock gets probability 0.

Promises: P125 (a push never replaces a later reading), P108 (safe in any order), P25.

Steps: a dock is read, and verified at 12 bikes. One server of two is lost, and the other is recovered; the dock is
still a predicted match on that read. A backlog then brings its "out of service" from two minutes before the read.
Expected: it is dropped as late, as with --control, which has no recovery.
Got: it is taken as the newest word, and the dock turns unchecked with probability 0.

Cause: Observations.isBeforeReading looks only at the table's reading, which the recovery cleared, and not at the
model's last date. Observations.isLatest, for values, looks at both.
"""

import time

from restores import CONTROL, DOCK, load, reading, recover_on, search, verdict
from rig import Rig, until

with Rig(2, "300m") as rig:
    rig.start_gateway({"d": 12})
    rig.must("PUT", "/v1/sensors/d", {**DOCK, "gateway": "g", "reads_per_hour": 30})
    late = reading("d", None, time.time() - 120)
    until(
        lambda: rig.call("GET", "/v1/search?kind=bike-dock&gte=5&confidence=1")[1]
        .get("counts", {})
        .get("verified_match"),
        "a read",
    )
    if not CONTROL:
        rig.kill(2)
        recover_on(rig, 1)
    print("Before:", search(rig))
    print(load(rig, "/v1/readings", [late]))
    row = search(rig)["d"]
    verdict([f"the dock with 12 bikes is {row}"] if row[1] == 0 else [])
