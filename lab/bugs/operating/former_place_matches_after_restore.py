#!/usr/bin/env python3
"""After a restore, a sample from a former place matches, if the id was registered in the new cluster first.

Promises: P22, P125.

Steps: back up. A new dock then pushes 12 bikes, and moves 5 km. Lose the cluster. Register the dock at its new place
in a new cluster, and restore. The source repeats the push.
Expected: it is dropped, as with --control, which registers the dock after the restore.
Got: the dock is a predicted match.

Cause: only Handover.afterUnknownLife dates an id by the restore. Restores.distrustAll leaves the stays of registered
sensors alone.
"""

import time

from restores import CONTROL, DOCK, Lone, give_up, load, reading, run, search, verdict

THERE = {**DOCK, "lat": 51.55}

with Lone() as rig:
    run(rig, "backup", "b.gz")
    rig.must("PUT", "/v1/sensors/d", DOCK)
    push = [reading("d", 12)]
    load(rig, "/v1/readings", push)
    time.sleep(1)
    rig.must("PUT", "/v1/sensors/d", THERE)
    rig.start_anew()
    if not CONTROL:
        rig.must("PUT", "/v1/sensors/d", THERE)
    run(rig, "restore", "b.gz", "--old-cluster-stopped")
    rig.must("PUT", "/v1/sensors/d", THERE)
    refused = rig.must("POST", "/v1/readings", push)["refused"]
    if any("last move" not in line["detail"] for line in refused):
        give_up("/v1/readings", refused)
    row = search(rig)["d"]
    verdict([f"the dock is {row}, on a count from 5 km away"] if row[2] == 12 else [])
