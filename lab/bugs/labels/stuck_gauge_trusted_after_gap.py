#!/usr/bin/env python3
"""A stuck gauge stops being stuck when it repeats the same value after a pause.

Promise: P21 (a stuck sensor is unchecked, docs/reference/search-api.md); it stops being stuck "as soon as it moves"
(docs/internals/forecasts.md).
Steps: a gauge pushes every 10 minutes, has said exactly 1.05 m for 12 hours, and `sensors stuck` lists it. Nothing
is heard of it for two hours. Then it says 1.05 m again.
Expected: it stays unchecked, and listed. Got: a predicted-match at 0.9999, and no longer listed.
Cause: SensorModel.skippedChanges counts the unchanged readings as the whole time held over the mean of the last
three gaps. One long gap shrinks 73 readings to 18. By that code, a sensor that is read does the same when demand
falls and its reads grow rarer. It showed in every run. With --control no push is missed.
"""

import random
import time

from common import CONTROL, Lone, place, push, register, require, run, search


def check():
    dice = random.Random(1)
    with Lone() as rig:
        register(rig, [{"id": "jammed", "kind": "river-gauge", "reads_per_hour": 0, **place(0)}])
        now = time.time()
        readings = [
            ("jammed", round(1.05 + (dice.gauss(0, 0.01) if back > 84 else 0), 3), now - 600 * back)
            for back in range(400, -1, -1)
        ]

        def is_listed():
            code, said = rig.command("sensors", "stuck")
            require(code == 0, said)
            return "jammed" in said

        push(rig, readings[:-12])
        require(is_listed(), "the gauge is not stuck")
        print("After 12 hours at 1.05 m, `sensors stuck` lists it.")
        push(rig, readings[-12:] if CONTROL else readings[-1:])
        row = search(rig, "kind=river-gauge&lt=1.6")["jammed"]
        print(
            "After 14 hours at 1.05 m, it is", row["label"], "at", row["probability"], "- listed as stuck:", is_listed()
        )
        return row["label"] != "unchecked"


run(check)
