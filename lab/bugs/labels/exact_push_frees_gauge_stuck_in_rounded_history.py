#!/usr/bin/env python3
"""Rounding still frees a stuck sensor: by its first live reading after a rounded history, or by a history in whole numbers.

Promises: P21; docs/internals/forecasts.md: "It stays stuck ... until it moves. A history that has only that value does not
free it, even if it is rounded."
Steps: a gauge has been at exactly 1.053 m for a week. Import its history, which has two decimals: it is stuck. It then
pushes 1.053. A monitor has been at 12.4 for a week, and is stuck. Import its last days in whole numbers.
Expected: both stay unchecked, and listed by `sensors stuck`. Got: both are predicted matches, and neither is listed.
Cause: only Forecaster.uploadModel allows for rounding, so a reading with more decimals than the history is a move. And
Precision.mayDifferByRounding needs one decimal, even for a continuous value. With --control no file is rounded.
"""

import random
import time

from common import CONTROL, Lone, place, push, register, require, run, search

DAY = 86400


def check():
    dice, now = random.Random(1), int(time.time())

    def history(value, swing):
        times = range(now - 14 * DAY - 120, now - 60, 600)
        return [(at, value + (dice.gauss(0, swing) if at < now - 7 * DAY else 0)) for at in times]

    with Lone() as rig:

        def load(id, rows, decimals):
            with open(rig.folder + "/history.csv", "w") as file:
                file.write("id,time,value\n" + "".join(f"{id},{at},{value:.{decimals}f}\n" for at, value in rows))
            code, said = rig.command("import", "history.csv", "--history")
            require(code == 0, said)

        def is_stuck(id, query):
            row, listed = search(rig, query)[id], id in rig.command("sensors", "stuck")[1]
            print(id, row["label"], row["probability"], "- listed:", listed)
            return listed and row["label"] == "unchecked"

        kinds = {"jammed": "river-gauge", "clogged": "air-monitor"}
        register(rig, [{"id": id, "kind": kind, "reads_per_hour": 0, **place(0)} for id, kind in kinds.items()])
        gauge, monitor = ("jammed", "kind=river-gauge&lt=1.6"), ("clogged", "kind=air-monitor&lt=35")
        load("jammed", history(1.053, 0.02), 3 if CONTROL else 2)
        air = history(12.4, 2)
        load("clogged", air[:-1], 1)
        require(is_stuck(*gauge) and is_stuck(*monitor), "they are not stuck")
        push(rig, [("jammed", 1.053, time.time())])
        load("clogged", air[-400:], 1 if CONTROL else 0)
        return not all([is_stuck(*gauge), is_stuck(*monitor)])


run(check)
