#!/usr/bin/env python3
"""A flood in London makes every gauge in Rome a predicted match at 0.996, against its own reading of two minutes ago.

Promises: P31 (probabilities hold within 3 points) and P120 (the 90% interval); docs/internals/forecasts.md: a
forecast is shifted by "what nearby sensors have shown", "as far as the evidence goes".
Steps: 135 gauges in London and 30 in Rome, 1,400 km away, push every 10 minutes. Rome's said 1 m two minutes ago, as
for eight hours. Then London's say 2 m. Search for 1.2 m or more.
Expected: Rome's are rejected, or at worst unchecked. Got: all 30 are predicted matches, with an interval of 1.7 to
2.3 m.
Cause: Districts divides by number alone, so these are one district. Uptake.shareAt then gives a place from which no
reading has come the share of those that followed. Gauges that can be read are put right by sentinels; those that
only push are not. It showed in every run. With --control London does not rise.
"""

import random
import time

from common import CONTROL, Lone, place, register, replay, run, search, summary


def check():
    dice = random.Random(1)
    london, rome = [f"london{n}" for n in range(135)], [f"rome{n}" for n in range(30)]
    calm = {id: 1 + 0.1 * dice.random() for id in london + rome}
    with Lone() as rig:
        register(
            rig,
            [
                {
                    "id": id,
                    "kind": "river-gauge",
                    "reads_per_hour": 0,
                    "lat": place(n)["lat"] - 9.6 * (id in rome),
                    "lon": place(n)["lon"] + 12.7 * (id in rome),
                }
                for n, id in enumerate(calm)
            ],
        )
        now = time.time()
        replay(
            rig,
            [
                (
                    id,
                    round(calm[id] + dice.gauss(0, 0.01) + (id in london and back == 0 and not CONTROL), 3),
                    now - 600 * back - (120 if id in rome else 30),
                )
                for back in range(48, -1, -1)
                for id in rome + london
            ],
            60,
        )
        rows = search(rig, "kind=river-gauge&gte=1.2&fields=label,probability,reading,expected,low,high")
        print("London:", summary(rows, london))
        print("Rome:", summary(rows, rome), "\n ", rows["rome0"])
        return sum(rows[id]["label"] == "predicted-match" for id in rome) > len(rome) / 2


run(check)
