#!/usr/bin/env python3
"""After an upgrade from 0.3.0, a sensor that was only renamed drops its history and its delayed pushes, even ones
that were taken after the upgrade was finalized.

Promise: P108, P42 and P116. P125 drops only a push from before a move, and these sensors have never moved.

Steps, with no fault: a cluster that 0.3.0 (OLD_HARBINGER) created has two docks, which are renamed before their first
reading. It is upgraded and finalized. 30 s later both measure 12. A third dock pushes. Then one of the two pushes its
reading, and the other's history is imported.

Expected: two predicted matches. Got: both are unchecked with `no-model`. The push is acknowledged as `unchanged`,
and the import exits with 0.

Cause: UnrecordedMoves takes every changed and silent sensor for one that 0.1.0 moved, even in a cluster that 0.1.0
never ran. It dates that move by the leader's next entry, which a quiet shard logs only after its next reading.

--control leaves the renaming out. --no-upgrade stays on 0.3.0.
"""

import sys
import time

from common import CONTROL, DOCK, NEW, OldCluster, use_build, verdict
from rig import until

with OldCluster(1) as rig:
    rig.must("PUT", "/v1/sensors/other", DOCK)
    for id in "pushed", "imported":
        rig.must("PUT", "/v1/sensors/" + id, DOCK)
        if not CONTROL:
            rig.must("PUT", "/v1/sensors/" + id, {**DOCK, "name": "Quay"})
    if "--no-upgrade" not in sys.argv:
        rig.kill(1)
        use_build(NEW)
        rig.start(1, "--all-stopped")
        until(rig.rows, "the upgraded server")
        rig.run("upgrade", "finalize")
    time.sleep(30)
    taken = int(time.time())
    time.sleep(5)
    rig.push("other", 12)
    time.sleep(4)
    rig.write(
        "history.csv", "id,time,value\n" + "".join(f"imported,{taken - 300 * n},{12 + n % 3}\n" for n in range(100))
    )
    rig.run("import", "history.csv", "--history")
    print("The push:", rig.push("pushed", 12, taken))
    verdict([f"{id} is {row}" for id, row in rig.rows().items() if row["probability"] is None])
