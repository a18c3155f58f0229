#!/usr/bin/env python3
"""A restore that brings back a removed id forgets where and what it was last, so a sample from there makes it a match.

Promises: P22 and P125 (after a move or a change of kind, no earlier sample counts).

Steps: back up two empty docks. One id then moves 5 km, and the other becomes an air monitor. Each pushes 40. Remove
both, and restore the backup, which puts them back as docks at the first place. The source repeats its last request.
Expected: it is dropped, as with --control, which puts them back with a plain write.
Got: both are predicted matches with 40 bikes: one by a count from 5 km away, and one by a reading of PM2.5.

Cause: BackedUp.intent overwrites the tombstone's place and kind with the backup's, so Registrar.forgetIfElsewhere
sees no move.
"""

import time

from restores import CONTROL, DOCK, Lone, load, reading, run, search, verdict

with Lone() as rig:
    ids = ("moved", "other-kind")
    docks = [{**DOCK, "id": id} for id in ids]
    load(rig, "/v1/sensors", docks)
    load(rig, "/v1/readings", [reading(id, 0) for id in ids])
    run(rig, "backup", "b.gz")
    load(rig, "/v1/sensors", [{**docks[0], "lat": 51.55}, {**docks[1], "kind": "air-monitor"}])
    time.sleep(1)
    elsewhere = [reading(id, 40) for id in ids]
    load(rig, "/v1/readings", elsewhere)
    for id in ids:
        rig.must("DELETE", "/v1/sensors/" + id)
    if CONTROL:
        load(rig, "/v1/sensors", docks)
    else:
        run(rig, "restore", "b.gz")
    load(rig, "/v1/readings", elsewhere)
    verdict([f"{id} is {row}" for id, row in search(rig).items() if row[2] == 40])
