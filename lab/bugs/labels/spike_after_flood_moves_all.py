#!/usr/bin/env python3
"""One wild reading still moves all its neighbours, if their district has had a flood in the last two hours.

Promises: P31, P120; docs/internals/forecasts.md: "Until a second reading bears out a move of a count or a continuous value,
it gets at most 0.3 of a forecast." docs/reference/search-api.md: a small chance of a far greater change does not sway `expected`.
Steps: 100 gauges push on the same ten minutes. All were a metre higher from 70 to 40 minutes ago, and said 1 m two minutes
ago. Then one other gauge says 51 m. Search for 1.2 m or more.
Expected: at most 0.3, and about 1 m. Got: 0.66 for all, so `top` lists them as likely, and an expected level of over 200 m.
Cause: by reading, ChangepointHypothesis.isUnconfirmed needs an empty extent and a single turn, which no hypothesis with an
earlier move has. With --control there was no flood.
"""

import random
import time

from common import CONTROL, Lone, place, register, replay, run, search, summary


def check():
    dice, calm = random.Random(1), [f"g{n}" for n in range(100)]
    ids = calm + ["wild"]
    with Lone() as rig:
        rig.must("PUT", "/v1/kinds/level", {"unit": "m", "family": "continuous", "min": -100, "max": 900})
        register(rig, [{"id": id, "kind": "level", "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
        now = time.time()
        ages = [(id, 600 * back + (25 if id == "wild" else 125)) for back in range(36) for id in ids]

        def level(age):
            return round(1 + dice.gauss(0, 0.01) + (2400 < age < 4200 and not CONTROL) + 50 * (age < 60), 3)

        replay(rig, [(id, level(age), now - age) for id, age in ages], 30)
        rows = search(rig, "kind=level&gte=1.2&fields=label,probability,expected,low,high")
        print(summary(rows, calm), "\n ", rows["g0"])
        return sum(rows[id]["probability"] > 0.35 for id in calm) > 50


run(check)
