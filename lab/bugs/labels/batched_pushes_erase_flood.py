#!/usr/bin/env python3
"""A flood that is pushed in batches is forgotten, and the flooded gauges that have yet to push are rejected.

Promises: P31 (probabilities hold within 3 points); P108 (pushes are safe in any order).
Steps: 160 gauges push every 10 minutes, each at a time of its own, in requests that hold 100 s of readings. All rose
from 1 m to 2 m 200 s ago, and the 52 that have pushed since have all said so. Search for 1.6 m or more. Do that for
12 fleets.
Expected: as in 0.3.0, the other 108 are matches at about 0.96. Got: in about one fleet of four, 80 to 105 of them
are rejected.
Cause: not traced. The lines of a request are not applied in order of time. By reading, one from just before the
flood is then within ChangepointHypotheses.PROMPT_MILLIS, so LevelShiftResponse.plainer may offer "at rest" as a
rival to moves that came after it, of which it knows nothing.
With --control the last period's readings are pushed singly, in order.
"""

import random
import time

from common import CONTROL, Lone, place, push, register, replay, run, search, summary

PERIOD, GAUGES = 600, 160


def wrongly_rejected(rig, seed):
    dice, kind = random.Random(seed), f"b{seed}"
    ids = [f"{kind}-{n}" for n in range(GAUGES)]
    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "m", "family": "continuous", "min": -100, "max": 900})
    register(rig, [{"id": id, "kind": kind, "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
    calm = {id: 1 + 0.1 * dice.random() for id in ids}
    now = time.time()
    flood = now - 200
    times = sorted((now - 5 - PERIOD * (back + n / GAUGES), id) for back in range(36) for n, id in enumerate(ids))
    readings = [(id, round(calm[id] + dice.gauss(0, 0.01) + (at > flood), 3), at) for at, id in times]
    singly = GAUGES if CONTROL else 0
    replay(rig, readings[: len(readings) - singly])
    for reading in readings[len(readings) - singly :]:
        push(rig, [reading])
    told = {id for id, _, at in readings if at > flood}
    rows = search(rig, f"kind={kind}&gte=1.6")
    print(f"{kind}: the {len(told)} that have pushed 2 m:", summary(rows, told))
    print("  the others:", summary(rows, set(ids) - told))
    return sum(row["label"] == "rejected" for row in rows.values())


def check():
    with Lone() as rig:
        return max([wrongly_rejected(rig, seed) for seed in range(4, 16)]) > GAUGES / 4


run(check)
