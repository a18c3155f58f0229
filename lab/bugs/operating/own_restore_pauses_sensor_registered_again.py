#!/usr/bin/env python3
"""Restoring a cluster's own backup pauses a working sensor and marks it out of service, if its id was once imported
before a takeover.

Promises: P64 ("replaces nothing") and P4. docs/reference/recovery.md says of the cluster's own backup that sensors
which were registered with fields left out "stay as they are".

Steps: a broken dock is paused and out of service. The cluster is replaced, with an import before the restore, and is
backed up. The dock is removed, and a new one is registered under its id and pushes 12 bikes. The cluster's own
backup is restored, as it would be to bring back some other sensor.
Expected: the new dock stays as it is, as with --control, which has no import before the takeover.
Got: it has the old one's name, budget, pause and mark, and is rejected with probability 0. `restore` exits with 0.

Cause: SensorWriter.plan calls Assumptions.completed for the cluster's own backup too. The fields that a restore
fills in still count as never given, and that outlasts a removal.
"""

from restores import CONTROL, Lone, load, reading, run, search, verdict

PLACE = {"kind": "bike-dock", "gateway": "g", "lat": 51.5, "lon": 0.1}
BROKEN = {"name": "old dock", "reads_per_hour": 3, "paused": True, "out_of_service": True}

with Lone() as rig:

    def state():
        sensor = rig.must("GET", "/v1/sensors/dock")
        return {name: sensor[name] for name in BROKEN}, search(rig)["dock"][0]

    rig.add_gateway()
    rig.must("PUT", "/v1/sensors/dock", {**PLACE, **BROKEN})
    run(rig, "backup", "old.gz")
    rig.start_anew()
    if not CONTROL:
        rig.add_gateway()
        rig.must("PUT", "/v1/sensors/dock", PLACE)
    run(rig, "restore", "old.gz", "--old-cluster-stopped")
    run(rig, "backup", "own.gz")
    rig.must("DELETE", "/v1/sensors/dock")
    rig.must("PUT", "/v1/sensors/dock", PLACE)
    load(rig, "/v1/readings", [reading("dock", 12)])
    before = state()
    print(run(rig, "restore", "own.gz"))
    after = state()
    verdict([f"the dock was {before}, and is {after}"] * (before != after))
