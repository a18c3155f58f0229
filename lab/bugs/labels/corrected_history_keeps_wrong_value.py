#!/usr/bin/env python3
"""Importing a history again in the right unit exits with 0, and leaves the gauges on the wrong value.

Promise: P42, P31, and docs/sensors/history.md: "each import fits its model afresh".

Steps: Import a week of 10 gauges' levels, which are in feet and near 3.3, with no option. Import the file again with
--convert 0.3048 --retrain. Search for under 1.5 m. --control leaves out the first import.

Got: all 10 gauges, which stand near 1 m, are rejected, and are expected near 3.3 m.

Cause: ReadingOrder.compare takes a history with the same end and another value for EARLIER, and
Forecaster.uploadModel keeps the readings that the sensor has unless the new ones end later.
"""

import math
import random
import time

from common import CONTROL, Lone, place, register, require, run, search, summary

IDS = [f"g{n}" for n in range(10)]


def check():
    with Lone() as rig:
        register(rig, [{"id": id, "kind": "river-gauge", "reads_per_hour": 0, **place(n)} for n, id in enumerate(IDS)])
        now, draw = int(time.time()), random.Random(1)
        with open(rig.folder + "/levels.csv", "w") as file:
            file.write("id,time,value\n")
            for n, id in enumerate(IDS):
                for at in range(now - 7 * 86400, now + 1, 600):
                    file.write(f"{id},{at},{3.3 + 0.2 * math.sin(at / 50000 + n) + draw.gauss(0, 0.01):.3f}\n")
        for options in [[]] * (not CONTROL) + [["--convert", "0.3048", "--retrain"]]:
            code, said = rig.command("import", "levels.csv", "--history", *options)
            require(code == 0, said)
        print(said, rig.must("GET", "/v1/sensors/g0/estimate"), sep="\n")
        rows = search(rig, "kind=river-gauge&lt=1.5")
        print(summary(rows, IDS))
        return any(row["label"] == "rejected" for row in rows.values())


run(check)
