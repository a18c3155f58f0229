#!/usr/bin/env python3
"""After a flood in half of a town, gauges that have just pushed 2 m are expected at tens or hundreds of metres.

Promises: P31 (probabilities hold within 3 points), and P120.
Steps: 30 gauges push together every 5 minutes. The eastern half rises from 1 m to 2 m, and all push once more. About
95 s later, search for 3 m or more, which none has ever read. Do that for 30 fleets.
Expected: no match. Got: in 13 fleets, about 17 gauges are predicted matches, and are expected near 330 m.
Cause: not traced. It looks like a steep slope that is fitted to readings 30 ms apart, and then carried on.
It also shows with readings 0.1 or 0.3 s apart, and not with 0, 0.005, 1 or 3 s. With --control all gauges rise.
"""

import random
import time

from common import CONTROL, Lone, place, register, replay, run, search

PERIOD, GAUGES = 300, 30


def false_matches(rig, seed):
    dice, kind = random.Random(seed), f"k{seed}"
    ids = [f"{kind}-{n}" for n in range(GAUGES)]
    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "m", "family": "continuous", "min": -100, "max": 900})
    register(rig, [{"id": id, "kind": kind, "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
    now, calm = time.time(), [1 + 0.1 * dice.random() for _ in ids]
    readings = []
    for back in range(40):
        for n, id in enumerate(ids):
            flooded = back == 0 and (CONTROL or place(n)["lon"] > -0.165)
            readings.append(
                (id, round(calm[n] + dice.gauss(0, 0.01) + flooded, 3), now - 95 - PERIOD * back - n * 0.03)
            )
    replay(rig, readings, 30)
    matches = [id for id, row in search(rig, f"kind={kind}&gte=3").items() if row["label"] == "predicted-match"]
    if matches:
        print(f"{kind}: {len(matches)} match, such as", rig.must("GET", f"/v1/sensors/{matches[0]}/estimate?gte=3"))
    return len(matches)


def check():
    with Lone() as rig:
        return sum(false_matches(rig, seed) for seed in range(30)) > 0


run(check)
