#!/usr/bin/env python3
"""One sensor's late readings erase its district's flood, and the flooded neighbours are then rejected at 0.0001.

Promises: P31 (probabilities hold, docs/internals/planner.md); P108 (pushes are safe in any order,
docs/reference/pushes.md); and docs/internals/forecasts.md: a move is kept for two hours, and one that is lost
"leaves the sensors in doubt `unchecked`".
Steps: 160 river gauges push every 10 minutes. All rose from 1 m to 2 m 200 s ago, and 52 have said so. Then one
gauge whose link was down sends its stored readings of the past three hours, all of them true. Search for 1.6 m or
more.
Expected: the 108 that have yet to push stay matches, at about 0.95. Got: all 108 are rejected, at 0.0001 to 0.003.
Cause: ChangepointHypothesis.forgetOld takes a reading from over 10 minutes before a move for a clock that was set
back, and drops every move. ObservedShifts.isRemembered drops the guard for one from over two hours before. Both use
the reading's date as the time. It showed in every run. With --control the gauge sends only its newest reading.
"""

import random
import time

from common import CONTROL, Lone, place, push, register, replay, require, run, search, summary

PERIOD, QUERY = 600, "kind=river-gauge&gte=1.6"


def check():
    dice = random.Random(1)
    ids = [f"g{n}" for n in range(160)]
    calm = {id: 1 + 0.1 * dice.random() for id in ids}
    with Lone() as rig:
        register(rig, [{"id": id, "kind": "river-gauge", "reads_per_hour": 0, **place(n)} for n, id in enumerate(ids)])
        now = time.time()
        flood = now - 200
        times = sorted((now - 5 - PERIOD * (back + n / len(ids)), id) for back in range(36) for n, id in enumerate(ids))
        readings = [(id, round(calm[id] + dice.gauss(0, 0.01) + (1 if at > flood else 0), 3), at) for at, id in times]
        backlog = [reading for reading in readings if reading[0] == "g80" and reading[2] > now - 3 * 3600]
        replay(rig, [reading for reading in readings if reading not in backlog])
        told = {id for id, _, at in readings if at > flood}
        others = [id for id in ids if id not in told]

        def wrongly_rejected(when):
            rows = search(rig, QUERY)
            print(f"{when}\n  the {len(told)} that have pushed since the flood:", summary(rows, told))
            print(f"  the {len(others)} others:", summary(rows, others))
            return sum(rows[id]["label"] == "rejected" for id in others)

        require(wrongly_rejected("Before g80 returns") < len(others) / 10, "the flood was not learnt")
        push(rig, backlog[-1:] if CONTROL else backlog)
        time.sleep(25)  # Cached probabilities follow within 20 s.
        return wrongly_rejected("After") > len(others) / 2


run(check)
