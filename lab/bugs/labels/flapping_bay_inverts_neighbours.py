#!/usr/bin/env python3
"""One faulty bay that flips at a steady pace inverts the forecasts of all of its sound neighbours.

Promises: P31 (probabilities hold within 3 points); docs/reference/pushes.md: devices that send only changes do not
"teach the model that values always change".
Steps: 100 bays push each change, with stays of about 40 minutes. One more flips every 15 minutes. Push three weeks
of that, in order of time, and search for free bays.
Expected: as without it, where the likelier side is wrong for 2 bays, and no sure label is. Got: it is wrong for
about 70, against each bay's own last push, and 23 of 34 predicted or rejected bays are wrong. Ten sensors on a
30-minute timer among 200 do it in three days.
Cause: UplinkSchedules.note takes changes that come at a steady pace for fair samples, though none ever repeats a
value. The sound bays' pushes seldom train, so Learner fits the whole shard's network to the one faulty sensor.
Nothing limits one sensor's share. It showed in every run. With --control the faulty bay sends nothing.
"""

import random
import time

from common import CONTROL, Lone, place, register, replay, run, search

FLAP, DAYS = 900, 21


def check():
    dice = random.Random(1)
    ids = [f"bay{n}" for n in range(100)]
    with Lone() as rig:
        register(
            rig,
            [
                {"id": id, "kind": "parking-bay", "reads_per_hour": 0, **place(n)}
                for n, id in enumerate(ids + ["faulty"])
            ],
        )
        now = int(time.time())
        readings = [("faulty", n % 2, at) for n, at in enumerate(range(now - DAYS * 86400, now, FLAP)) if not CONTROL]
        for id in ids:
            at, value = now - DAYS * 86400, dice.randrange(2)
            while at < now:  # A stay lasts about 40 minutes on average.
                readings.append((id, value, at))
                at, value = at + 60 + int(dice.lognormvariate(7.3, 0.9)), 1 - value
        readings.sort(key=lambda reading: reading[2])
        replay(rig, readings, 1800)
        free = {id: value for id, value, _ in readings}
        rows = search(rig, "kind=parking-bay&gte=1")
        wrong = {id for id in ids if (rows[id]["probability"] > 0.5) != free[id]}
        sure = [id for id in ids if rows[id]["label"] != "unchecked"]
        print(f"The likelier side is wrong for {len(wrong)} of the {len(ids)} sound bays.")
        print(f"Of the {len(sure)} that are predicted or rejected, {len(wrong.intersection(sure))} are wrong.")
        return len(wrong) > len(ids) / 2


run(check)
