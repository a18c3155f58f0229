#!/usr/bin/env python3
"""Busy bays that push on a schedule over a lossy radio get forecasts that are far too sure.

Promises: P31 (probabilities hold within 3 points), and docs/reference/pushes.md, "What pushes teach the forecasts".
Steps: In each of four fleets, 400 bays push every 15 minutes for a day. They change at random, so that 35% of the
pushes differ from the one before, and each bay's true probability is known. 30% of the pushes are lost, whatever they
say. Search for free bays.
Expected: as in 0.3.0, sure labels state 5% wrong and 8% are. Got: 864 sure labels state 5% wrong, and 21% are.
Cause: UplinkSchedules.noteState adds the push's own value to the trust before it asks whether that push is a fair
sample. Losses keep the trust near its threshold, so a repeat trains the model where a flip in its place would not.
With --control nothing is lost.
"""

import random
import time
from statistics import mean

from common import CONTROL, Lone, place, register, replay, run, search

PERIOD, BAYS, FLIP, LOSS = 900, 400, 0.35, 0 if CONTROL else 0.3


def fleet(rig, seed):
    """Gives each bay's label, and the stated and true probabilities that it has left the state of its last push."""
    dice, kind = random.Random(seed), f"k{seed}"
    ids = [f"{kind}-{n}" for n in range(BAYS)]
    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "free", "family": "two-state", "min": 0, "max": 1, "max_age_s": 7200})
    register(rig, [{"id": id, "kind": kind, "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
    now, readings = time.time(), []
    for n, id in enumerate(ids):
        state = dice.randrange(2)
        for back in range(96, -1, -1):
            state ^= dice.random() < FLIP
            if dice.random() >= LOSS:
                readings.append((id, state, now - PERIOD * (back + n / BAYS)))
    replay(rig, readings, 300)
    rows, now = search(rig, f"kind={kind}&gte=1"), time.time()
    last = {id: (state, at) for id, state, at in readings}
    return [
        (rows[id]["label"], abs(state - rows[id]["probability"]), (1 - (1 - 2 * FLIP) ** ((now - at) / PERIOD)) / 2)
        for id, (state, at) in last.items()
    ]


def check():
    with Lone() as rig:
        bays = [bay for seed in range(4) for bay in fleet(rig, seed)]
        sure = [(stated, true) for label, stated, true in bays if label != "unchecked"]
        stated, true = map(mean, zip(*sure))
        print(f"{len(sure)} of {len(bays)} are predicted or rejected. They state {stated:.1%} wrong; {true:.1%} are.")
        print(sum(true - stated > 0.1 for stated, true in sure), "of them are too sure by over 10 points.")
        return true - stated > 0.06


run(check)
