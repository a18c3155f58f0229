#!/usr/bin/env python3
"""After an upgrade from 0.1.0, a value from a sensor's former place makes it a match at its new one.

Promises: P22 and P125 (docs/apps/writes.md: after a move no earlier sample counts; docs/reference/pushes.md).

Steps: 0.1.0 (OLD_HARBINGER) moves two docks by 5 km, and removes two. Upgrade, and register the removed two 5 km
away. Send a history and a push from before all that.
Expected: all four stay unchecked, as with --control, in which the new release moves and removes them.
Got: all four are predicted matches at 0.99 or more. A device's stored sample does the same.

Cause: 0.1.0 stored neither a move's date nor a tombstone's place, and Registrar.forgetIfElsewhere and LocationEpochs
take that for no move.
How often: 2 of 2 runs, with aa481e6.
"""

import time

from common import CONTROL, NEW, OldCluster, give_up, stamp, use_build, verdict
from rig import until

HERE = {"kind": "bike-dock", "gateway": "g", "reads_per_hour": 1, "lat": 51.5, "lon": 0.1}
THERE = {**HERE, "lat": 51.55}
MOVED, REMOVED = ["moved-history", "moved-push"], ["removed-history", "removed-push"]


def leave(rig):
    for id in MOVED:
        rig.must("PUT", "/v1/sensors/" + id, THERE)
    for id in REMOVED:
        rig.must("DELETE", "/v1/sensors/" + id)


with OldCluster(1) as rig:
    rig.add_gateway(paused=True)
    for id in MOVED + REMOVED:
        rig.must("PUT", "/v1/sensors/" + id, HERE)
    time.sleep(2)
    sampled = int(time.time())
    time.sleep(3)
    if not CONTROL:
        leave(rig)
    rig.kill(1)
    use_build(NEW)
    rig.start(1, "--all-stopped")
    until(rig.rows, "the upgraded server")
    rig.run("upgrade", "finalize")
    if CONTROL:
        leave(rig)
    for id in REMOVED:
        rig.must("PUT", "/v1/sensors/" + id, THERE)

    rig.write(
        "history.csv",
        "id,time,value\n"
        + "".join(f"{id},{sampled - ago},9\n" for id in (MOVED[0], REMOVED[0]) for ago in range(0, 86400, 300)),
    )
    rig.command("import", "history.csv", "--history")
    for id in (MOVED[1], REMOVED[1]):
        line = {"id": id, "value": 9, "taken_at": stamp(sampled)}
        refused = rig.must("POST", "/v1/readings", [line]).get("refused") or []
        all("before the sensor's last move" in row["detail"] for row in refused) or give_up(refused)
    verdict(
        [
            f"{id} is a {row['label']} at {row['probability']}, on a value from 5 km away"
            for id, row in sorted(rig.rows().items())
            if row["label"] != "unchecked"
        ]
    )
