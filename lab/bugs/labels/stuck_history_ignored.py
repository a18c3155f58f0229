#!/usr/bin/env python3
"""A gauge that its imported history shows stuck for a week is trusted, if it had pushed four times before the import.

Promise: P21 (a stuck sensor is unchecked, docs/reference/search-api.md), with the rule in
docs/internals/forecasts.md. Steps, in the order that docs/sensors/README.md gives: start the source, which pushes
1.05 m four times. Then import two weeks of history, of which the last week is exactly 1.05 m.
Expected: unchecked, and listed by `sensors stuck`. Got: a predicted-match at 0.9997, and not listed.
Cause: Forecaster.uploadModel keeps the sensor's own Track once that has over three readings, and drops the history's
heldSeconds. It showed in every run. With --control it had pushed three times.
"""

import random
import time

from common import CONTROL, Lone, place, push, register, require, run, search


def check():
    dice = random.Random(1)
    with Lone() as rig:
        register(rig, [{"id": "jammed", "kind": "river-gauge", "reads_per_hour": 0, **place(0)}])
        now = int(time.time())
        with open(rig.folder + "/history.csv", "w") as file:
            file.write("id,time,value\n")
            for at in range(now - 600 - 14 * 86400, now - 599, 600):
                file.write(f"jammed,{at},{1.05 + (dice.gauss(0, 0.01) if at < now - 7 * 86400 else 0):.3f}\n")
        push(rig, [("jammed", 1.05, now - 60 * back) for back in range(3 if CONTROL else 4, 0, -1)])
        code, said = rig.command("import", "history.csv", "--history")
        require(code == 0, said)
        row = search(rig, "kind=river-gauge&lt=1.6")["jammed"]
        print(
            "After a week at 1.05 m, it is",
            row["label"],
            "at",
            row["probability"],
            "- listed as stuck:",
            "jammed" in rig.command("sensors", "stuck")[1],
        )
        return row["label"] != "unchecked"


run(check)
