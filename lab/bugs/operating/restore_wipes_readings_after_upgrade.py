#!/usr/bin/env python3
"""In a cluster upgraded from 0.1.0, restoring its own older backup erases the new readings of sensors that had moved.

Promises: P64 (a restore replaces nothing), P108. docs/reference/recovery.md can be read to allow it.

Steps: 0.1.0 (OLD_HARBINGER, built from aa481e6) takes a backup, and then moves a dock by 5 km. Upgrade. The dock
pushes 12 bikes from its new place. Restore the backup.
Expected: it still matches, as with --control, in which the new release makes the move.
Got: its reading and forecast are gone.

Cause: 0.1.0 kept no date of a move, so BackedUp.elsewhereUntilMillis dates it by the restore.
"""

import os
import time

import rig as rigs
from restores import CONTROL, DOCK, give_up, load, reading, run, search, verdict

NEW = rigs.HARBINGER
rigs.HARBINGER = os.environ.get("OLD_HARBINGER") or give_up("it needs 0.1.0 in OLD_HARBINGER")
HERE = {**DOCK, "gateway": "g", "reads_per_hour": 1}


class Old(rigs.Rig):
    def create(self):
        self.start(1, "--create")
        self.heal()


with Old(1, "300m") as rig:
    rig.add_gateway(paused=True)
    rig.must("PUT", "/v1/sensors/d", HERE)
    run(rig, "backup", "b.gz")
    if not CONTROL:
        rig.must("PUT", "/v1/sensors/d", {**HERE, "lat": 51.55})
    rig.kill(1)
    rigs.HARBINGER = NEW
    rig.start(1, "--all-stopped")
    rig.heal()
    run(rig, "upgrade", "finalize")
    rig.must("PUT", "/v1/sensors/d", {**HERE, "lat": 51.55})
    time.sleep(1)
    load(rig, "/v1/readings", [reading("d", 12)])
    print("Before:", search(rig))
    print(run(rig, "restore", "b.gz"))
    row = search(rig)["d"]
    verdict([f"the dock is now {row}"] if row[2] != 12 else [])
