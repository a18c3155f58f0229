#!/usr/bin/env python3
"""If sensors are imported before the restore, repeats of old pushes undo what the backup knows: a broken dock
matches, and a working one gets probability 0.

Promises: P125 and P108 (a push is safe to repeat in any order), P25.

Steps: "mended" pushes out of service, and then 12. "broken" pushes 12, and then out of service. Back up, and lose
the cluster. Register both in a new one, and restore. The source repeats its first request.
Expected: nothing changes, as with --control, in which the restore itself adds the sensors.
Got: "mended" is unchecked with probability 0, and "broken" is a predicted match.

Cause: Directory.restore gives a registered sensor only a model upload. Observations.isBeforeReading ignores a
model's date when the table has no reading. BackedUp.modelAlone drops both the "out of service" and every date, so
any old value is the newest.
"""

import time

from restores import CONTROL, DOCK, Lone, load, reading, run, search, verdict

with Lone() as rig:
    sensors, now = [{**DOCK, "id": id} for id in ("mended", "broken")], time.time()
    first = [reading("mended", None, now - 20), reading("broken", 12, now - 20)]
    load(rig, "/v1/sensors", sensors)
    load(rig, "/v1/readings", first)
    load(rig, "/v1/readings", [reading("mended", 12, now), reading("broken", None, now)])
    run(rig, "backup", "b.gz")
    rig.start_anew()
    if not CONTROL:
        load(rig, "/v1/sensors", sensors)
    run(rig, "restore", "b.gz", "--old-cluster-stopped")
    print("Restored:", search(rig))
    load(rig, "/v1/readings", first)
    rows = search(rig)
    verdict(
        [
            f"{id} is {rows[id]}"
            for id, wrong in (("mended", rows["mended"][1] == 0), ("broken", rows["broken"][0] == "predicted-match"))
            if wrong
        ]
    )
