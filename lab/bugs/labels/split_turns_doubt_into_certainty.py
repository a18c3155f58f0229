#!/usr/bin/env python3
"""A split turns a district's doubt into certainty: with no new reading, 100 gauges go from unchecked at 0.61 to
matches at 0.9998.

Promises: P31 (probabilities hold within 3 points, docs/internals/planner.md); docs/internals/forecasts.md: a
forecast mixes the district's hypotheses, and "only the calibration is not stored".
Steps: 100 river gauges push together every 10 minutes. Their last push, 7 minutes ago, was 2 m after hours at 1 m.
So the rise may have ended, or may go on. Search for 2.5 m or more, split the shard, and search again.
Expected: about the same probabilities. Got: predicted matches at 0.9998, though no gauge has ever read 2.5 m. With
other numbers it goes the other way, from 0.48 to rejected at 0.0001. It lasts until the district's next reading that
trains.
Cause: District.read calls publishSettled, which gives Outlook.of a noise of Maths.HUGE. Outlook.areAlike then holds
for every pair, and the likeliest hypothesis gets all of the weight. A change of the kind's range does the same; by
the code, so does every compaction, and a restart from a snapshot. It showed in every run. With --control there is no
split.
"""

import random
import time

from common import CONTROL, Lone, place, register, replay, require, run, search, summary
from rig import until

QUERY = "kind=river-gauge&gte=2.5"


def check():
    dice = random.Random(1)
    ids = [f"g{n}" for n in range(100)]
    calm = {id: 1 + 0.1 * dice.random() for id in ids}
    with Lone() as rig:
        register(rig, [{"id": id, "kind": "river-gauge", "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
        last = time.time() - 420
        replay(
            rig,
            [
                (id, round(calm[id] + dice.gauss(0, 0.01) + (back == 0), 3), last - 600 * back)
                for back in range(48, -1, -1)
                for id in ids
            ],
        )
        before = search(rig, QUERY)
        print("Before:", summary(before, ids))
        require(all(row["probability"] is not None for row in before.values()), "a gauge has no forecast")
        if not CONTROL:
            until(lambda: rig.must("POST", "/v1/splits", {"count": 20})["split"], "a split", 30)
        time.sleep(10)
        rig.heal()
        after = search(rig, QUERY)
        print("After: ", summary(after, ids))
        return sum(abs(before[id]["probability"] - after[id]["probability"]) > 0.2 for id in ids) > len(ids) / 2


run(check)
