#!/usr/bin/env python3
"""A gauge whose first reading shows a flood is forecast to rise by that flood again, and gets a sure, wrong label.

Promise. docs/internals/forecasts.md: "A forecast does not add what the sensor has shown already."
docs/known-issues.md: "Stated probabilities should hold within 0.03."

Steps. As early_reporter_rises_twice.py, but the 20 early reporters are new: they push only on change, so the flood is the
first thing that they say. 60 other gauges push on every tenth minute. One minute after a round, all go from 1 m to 2 m.
A minute after the next round, an app asks for gauges under 2.5 m. With --control, the 20 report just after that round.

Expected. No gauge is rejected. None has ever read over 2.1 m.

Seen. All 20 are rejected at about 0.02, and expected at over 4 m. So it is in 0.5.0.

Cause. Both guards need an anchor from before the move, and a first reading is its own anchor. So LevelShiftResponse.lead
and mayHaveStayed see no jump. The step may lie anywhere in the ten minutes between the rounds, but ShiftResponse.place
doubts which side of it a reading is on only within STAGGER_REACH_MILLIS (150 s) of their middle.
"""

import datetime
import random
import sys
import time

from rig import Rig

CONTROL = "--control" in sys.argv
FLOOD_S, NOW_S = 60, 660


def place():
    return {"lat": 45 + random.uniform(0, 0.03), "lon": 7 + random.uniform(0, 0.04)}


def date(at):
    return datetime.datetime.fromtimestamp(at, datetime.UTC).isoformat(timespec="milliseconds")


random.seed(1)
regular, new = [f"regular{i}" for i in range(60)], [f"new{i}" for i in range(20)]
pushes = []
for id in regular + new:
    offset, level, away = random.uniform(1, 5), 1 + random.uniform(0, 0.03), 0
    for seconds in range(-3 * 3600, NOW_S, 600) if id in regular else [610 if CONTROL else FLOOD_S]:
        away = 0.7 * away + random.gauss(0, 0.006)
        pushes.append((seconds + offset, id, round(level + away + (seconds >= FLOOD_S), 3)))

with Rig(1) as rig:
    sensors = [{"id": id, "kind": "river-gauge", "reads_per_hour": 0, **place()} for id in regular + new]
    rig.must("POST", "/v1/sensors", sensors)
    start = time.time() - NOW_S
    lines = [{"id": id, "value": value, "taken_at": date(start + seconds)} for seconds, id, value in sorted(pushes)]
    for first in range(0, len(lines), 50):
        if rig.must("POST", "/v1/readings", lines[first : first + 50])["refused"]:
            print("The set-up failed: a push was refused")
            sys.exit(2)

    answer = rig.must("GET", "/v1/search?kind=river-gauge&lt=2.5&wait_ms=0")
    print(f"The highest reading ever is {max(value for _, _, value in pushes)}. Under 2.5 m:", answer["counts"])
    for row in answer["rejected"][:3]:
        expected = rig.must("GET", f"/v1/sensors/{row['id']}/estimate")["expected"]
        print(f"  {row['id']} is rejected at {row['probability']}, and is expected at {expected}")
    sys.exit(1 if answer["rejected"] else 0)
