#!/usr/bin/env python3
"""Two hours after a steady rise has ended, many gauges are rejected for the very level that each has pushed eight
times in a row.

Promises: P31 (probabilities hold within 3 points) and P120 (the 90% interval); docs/internals/forecasts.md: a
district "takes up to ten seconds to notice a storm or its end".
Steps: 60 gauges with no imported history push every 15 minutes, each at a time of its own, with 1 cm of noise. After
three hours at 1 to 1.3 m, all rise by 3 m in 45 minutes, and then stay level for two hours. Search for 3.8 to 4.5 m,
where all of them are.
Expected: predicted matches. Got: 18 to 53 of the 60 are rejected, down to 0.0006, with intervals such as 3.43 to
3.59 m.
Cause: not traced. The intervals are narrow and lie off the last readings, which points to a district's
ChangepointHypotheses that go on making moves which no reading shows. It showed in every run, for three of its four
fleets, and for 36 of 68 other fleets with rises of 3 to 100 m. It also shows with one request for each push. With
--control the rise is sudden.
"""

import random
import time

from common import CONTROL, Lone, place, register, replay, run, search, summary

PERIOD, RISE_S, HELD_S = 900, 2700, 7400


def wrong_labels(rig, seed):
    dice, kind = random.Random(seed), f"level-{seed}"
    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "m", "family": "continuous", "min": -100, "max": 900})
    ids = [f"{kind}-{n}" for n in range(60)]
    register(rig, [{"id": id, "kind": kind, "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
    now, readings = time.time(), []
    for id in ids:
        phase, calm = PERIOD * dice.random(), 1 + 0.3 * dice.random()
        for ago in (phase + PERIOD * back for back in range(24)):
            risen = 3 * min(1, max(0, (HELD_S + RISE_S - ago) / (1 if CONTROL else RISE_S)))
            readings.append((id, round(calm + risen + dice.gauss(0, 0.01), 3), now - ago))
    replay(rig, readings, 150)
    rows = search(rig, f"kind={kind}&gte=3.8&lte=4.5&fields=label,probability,expected,low,high")
    print(f"{kind}: from 3.8 to 4.5 m:", summary(rows, ids), "\n ", rows[ids[0]])
    return sum(row["label"] == "rejected" for row in rows.values())


def check():
    with Lone() as rig:
        return max([wrong_labels(rig, seed) for seed in range(1, 5)]) > 15


run(check)
