#!/usr/bin/env python3
"""While readings arrive, `top` in a box is not the likeliest matches, and is not in order.

Promise: P16 (docs/apps/search.md, "Find the nearest matches"): `top` gives the best few, in order, and in a box the
likeliest.

Steps: one server, no fault. One shard has 1,500 docks with 30 bikes and 3,000 with 10. Three apps keep asking for
the three docks in a box that are likeliest to have 5 bikes. Meanwhile the likeliest is pushed down to 5 bikes, one
dock after another. The readings are two minutes old, as from a slow feed. With --control, pushes and searches take
turns, so that none overlap.

Expected: three rows in falling order, all at about 0.995.
Got: answers that begin with an unchecked dock at 0.55, ahead of two at 0.995, and in the place of over 1,400 more.

Cause: TopScope.rankByChance sorts and cuts by the forecasts as they were. Verdicts.forecastWrittenAgain then
replaces the probability of a sensor that was written meanwhile, and nothing sorts again: TopRows keeps the scope's
order, and Ranking.best returns a lone part as it is. The row stays unless it has fallen to a half or less.

How often: every run, within 20 pushes (12 of 348 answers).
"""

import itertools
import random
import threading
import time

from common import CONTROL, Lone, push, require, run

SEARCH = "/v1/search?kind=bike-dock&bbox=-1,51,1,52&gte=5&mode=top&limit=3&wait_ms=0"


def check():
    with Lone() as rig:
        changing, still = [f"changing{i}" for i in range(1500)], [f"still{i}" for i in range(3000)]
        rig.must(
            "POST",
            "/v1/sensors",
            [
                {
                    "id": id,
                    "kind": "bike-dock",
                    "reads_per_hour": 0,
                    "lat": random.uniform(51.4, 51.6),
                    "lon": random.uniform(-0.2, -0.1),
                }
                for id in changing + still
            ],
        )
        push(rig, {**dict.fromkeys(still, 10), **dict.fromkeys(changing, 30)}, ago=300)
        time.sleep(6)
        answers, done = [], threading.Event()

        def search():
            rows = rig.must("GET", SEARCH)["candidates"]
            answers.append([(row["id"], row["label"], row["probability"]) for row in rows])
            return rows

        def keep_searching():
            while not done.is_set():
                search()

        searchers = [threading.Thread(target=keep_searching, daemon=True) for _ in range(0 if CONTROL else 3)]
        for searcher in searchers:
            searcher.start()

        def wrong():
            return [rows for rows in answers if any(a[2] < b[2] - 0.1 for a, b in itertools.pairwise(rows))]

        pushes, end = 0, time.time() + 90
        while pushes < 1400 and time.time() < end and (pushes % 20 or len(wrong()) < 3):
            push(rig, {search()[0]["id"]: 5}, ago=120)
            pushes += 1
        done.set()
        for searcher in searchers:
            searcher.join()
    for rows in wrong()[:3]:
        print(rows)
    print(f"{len(wrong())} of {len(answers)} answers were out of order by over 0.1, beside {pushes} pushes")
    require(wrong() or pushes >= 300, "too few pushes")
    return bool(wrong())


run(check)
