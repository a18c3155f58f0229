#!/usr/bin/env python3
"""Restoring a cluster's own backup erases the acknowledged reading of a sensor whose place has only wobbled.

Promises: P64 (a restore replaces nothing), P108. docs/reference/recovery.md excuses only "a move that this cluster
did not see".

Steps: a dock's place is corrected to 6 m north, and a backup is taken. It is corrected back, and then to 6 m south.
It never strays 10 m, so the cluster counts no move. It pushes 12 bikes from its last place. Restore the backup.
Expected: it still matches, as with --control, which leaves out the last correction.
Got: its reading and forecast are gone, and sending the push again does not bring them back.

Cause: BackedUp.elsewhereUntilMillis finds the two places 12 m apart and no move in the sensor's stay. It ignores the
stay's small moves, so it takes this for an unseen move, and dates it by the restore.
"""

import time

from restores import CONTROL, DOCK, Lone, load, reading, run, search, verdict

with Lone() as rig:

    def place(*meters):
        for north in meters:
            rig.must("PUT", "/v1/sensors/d", {**DOCK, "lat": DOCK["lat"] + north / 111195})

    place(0, 6)
    run(rig, "backup", "b.gz")
    place(*([0] if CONTROL else [0, -6]))
    time.sleep(1)
    push = [reading("d", 12)]
    load(rig, "/v1/readings", push)
    print("Before:", search(rig))
    print(run(rig, "restore", "b.gz"))
    load(rig, "/v1/readings", push)
    row = search(rig)["d"]
    verdict([f"the dock is now {row}"] if row[2] != 12 else [])
