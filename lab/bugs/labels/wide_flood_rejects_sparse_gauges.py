#!/usr/bin/env python3
"""In a sparse national network, flooded gauges are rejected though all 30 that have pushed since the flood show it.

Promise: P31 (probabilities hold within 3 points).
Steps: 60 gauges over 650 km by 600 km push every 10 minutes. All rose from 1 m to 2 m five minutes ago. Search for
1.6 m or more. Do that for five fleets.
Expected: as in 0.3.0, none is rejected. Got: about 28 of the 150 that have yet to push are, some at under 0.01.
Cause: by reading, Districts.divide now cuts at 200 km however few sensors are left, and a district of three or four
has too few readings to tell the others of its move. With --control the gauges lie within 110 km.
"""

import random
import time

from common import CONTROL, Lone, register, replay, run, search, summary

PERIOD, GAUGES, DEGREES = 600, 60, 1 if CONTROL else 6


def rejected(rig, seed):
    dice, kind = random.Random(seed), f"w{seed}"
    ids = [f"{kind}-{n}" for n in range(GAUGES)]
    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "m", "family": "continuous", "min": -100, "max": 900})
    places = {id: {"lat": 48 + DEGREES * dice.random(), "lon": 1.4 * DEGREES * dice.random()} for id in ids}
    register(rig, [{"id": id, "kind": kind, "reads_per_hour": 0, **places[id]} for id in ids])
    now = time.time()
    times = [(id, now - 5 - PERIOD * (back + n / GAUGES)) for back in range(36) for n, id in enumerate(ids)]
    replay(rig, [(id, round(1 + dice.gauss(0, 0.01) + (at > now - 300), 3), at) for id, at in times], 60)
    rows = search(rig, f"kind={kind}&gte=1.6")
    print(kind, summary(rows, ids[GAUGES // 2 :]))
    return sum(row["label"] == "rejected" for row in rows.values())


def check():
    with Lone() as rig:
        return sum(rejected(rig, seed) for seed in range(5)) > 10


run(check)
