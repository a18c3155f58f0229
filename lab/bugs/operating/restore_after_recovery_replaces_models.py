#!/usr/bin/env python3
"""The restore that follows a forced recovery replaces surviving sensors' learnt models with the backup's older ones.

Promises: P64 (a restore replaces nothing), P61 (only what the lost servers alone held is lost), P108, P21.

Steps: two monitors push once, and a backup is taken. They then push three weeks of readings: one has a daily rhythm,
and the other has been stuck for a week. One server of two is lost, and the other, which has everything, is
recovered. Restore the backup, as the runbook on missing sensors says. It prints "Restored 0 sensors".
Expected: the models stay, as with --control, which restores with no recovery.
Got: both have the backup's habits.

Cause: Directory.unlearnt takes `reading == null && modelVersion == 0` for "has learnt nothing". A recovery clears
the last reading of every sensor in a forced shard, and modelVersion counts only uploads. Forecaster.uploadModel then
puts in the backup's habits.
"""

import math
import random
import time

from restores import CONTROL, DOCK, listing, load, reading, recover_on, run, search, verdict
from rig import Rig

with Rig(2, "300m") as rig:
    now, chance = time.time(), random.Random(1)
    load(
        rig,
        "/v1/sensors",
        [{**DOCK, "id": id, "kind": "air-monitor", "lat": lat} for id, lat in (("daily", 40), ("stuck", 50))],
    )
    load(rig, "/v1/readings", [reading(id, 20, now - 30 * 86400) for id in ("daily", "stuck")])
    run(rig, "backup", "old.gz")
    load(
        rig,
        "/v1/readings",
        [
            reading("daily", round(30 + 25 * math.sin(k * math.pi / 12) + chance.gauss(0, 1), 1), now - 3600 * k)
            for k in range(500, -1, -1)
        ],
    )
    load(
        rig,
        "/v1/readings",
        [
            reading("stuck", round(chance.uniform(5, 30), 1) if k > 170 else 8, now - 3600 * k)
            for k in range(500, -1, -1)
        ],
    )
    if not CONTROL:
        rig.kill(2)
        recover_on(rig, 1)

    def look():
        sensors = listing(rig, more="&models=true")
        later = rig.must("GET", "/v1/sensors/daily/estimate?in_s=3600")
        print(
            "stuck:",
            sensors["stuck"]["stuck"],
            search(rig, "kind=air-monitor&lte=12")["stuck"],
            "daily, in an hour:",
            [later[name] for name in ("low", "expected", "high")],
        )
        return sensors

    before = look()
    print(run(rig, "restore", "old.gz"))
    after = look()
    verdict([f"the restore replaced the model of {id}" for id in before if before[id]["model"] != after[id]["model"]])
