#!/usr/bin/env python3
"""A stuck gauge is trusted again after an import of its last few days, in which it has not moved.

Promises: P21 (a stuck sensor is unchecked); docs/internals/forecasts.md: "It stays stuck ... until it moves".
Steps: import two weeks of a gauge, of which the last is exactly 1.05 m. It is stuck. Import its last three days.
Expected: it stays unchecked, and listed by `sensors stuck`. Got: a predicted-match at 0.9998, and not listed.
Cause: by reading, a history of one value fits the habits of a still sensor, and Forecaster.uploadModel asks only
whether the uploaded model is stuck, not the one that it replaces. With --control the second file has both weeks.
"""

import random
import time

from common import CONTROL, Lone, place, register, require, run, search

DAY = 86400


def check():
    dice, now = random.Random(1), int(time.time())
    history = [
        (at, 1.05 + (dice.gauss(0, 0.01) if at < now - 7 * DAY else 0)) for at in range(now - 14 * DAY, now, 600)
    ]
    with Lone() as rig:

        def label_after(rows):
            with open(rig.folder + "/history.csv", "w") as file:
                file.write("id,time,value\n" + "".join(f"jammed,{at},{value:.3f}\n" for at, value in rows))
            code, said = rig.command("import", "history.csv", "--history")
            require(code == 0, said)
            row = search(rig, "kind=river-gauge&lt=1.6")["jammed"]
            print(row["label"], row["probability"], "- listed:", "jammed" in rig.command("sensors", "stuck")[1])
            return row["label"]

        register(rig, [{"id": "jammed", "kind": "river-gauge", "reads_per_hour": 0, **place(0)}])
        require(label_after(history[:-1]) == "unchecked", "the gauge is not stuck")
        return label_after([row for row in history if CONTROL or row[0] > now - 3 * DAY]) != "unchecked"


run(check)
