#!/usr/bin/env python3
"""A few quiet sensors that push often set the whole kind's swing, so every new sensor is sure without evidence.

Promise. docs/internals/forecasts.md: "A new sensor starts with the mean swing of its kind in that shard".
docs/known-issues.md: "Stated probabilities should hold within 0.03."

Steps. 100 sensors read about 20, change by about 1 in ten minutes, and have pushed every ten minutes for twelve hours.
Five more change a tenth as much, and for the last hour push every 5 s. 200 new ones, which are like the 100, each pushed
once, nine minutes ago. An app asks which read at least 20. That is done for six fleets, each with a kind of its own.
With --control, the five keep to ten minutes.

Expected. The new sensors' sure labels are wrong about as often as their probabilities say, within 0.03.

Seen. They state a risk of 0.007, and a tenth are wrong. 0.5.0 passes, since its fixed guess suits this kind.

Cause. KindSwing.learn takes a sample at each reading, and remembers about 2,000. So it is a mean over readings, not over
sensors, and five sensors of 105 give nearly all of them.
"""

import datetime
import random
import sys
import time

from rig import Rig

PERIOD_S = 600 if "--control" in sys.argv else 5


def walk(count):
    values = [random.gauss(20, 2.5)]
    while len(values) < count:
        values.append(20 + 0.92 * (values[-1] - 20) + random.gauss(0, 1))
    return values


def place():
    return {"lat": 45 + random.uniform(0, 0.03), "lon": 7 + random.uniform(0, 0.04)}


def date(at):
    return datetime.datetime.fromtimestamp(at, datetime.UTC).isoformat(timespec="milliseconds")


def risks(rig, kind):
    """Gives the new sensors' sure labels, how many should be wrong by their probabilities, and how many are."""
    new = {f"{kind}-new{i}": walk(1)[0] for i in range(200)}
    pushes = [(-540, id, value) for id, value in new.items()]
    for i in range(100):
        age = random.uniform(0, 600)
        pushes += [(-age - 600 * back, f"{kind}-old{i}", value) for back, value in enumerate(walk(72))]
    for i in range(5):
        value = 20
        for seconds in [*range(-12 * 3600, -3600, 600), *range(-3600, 0, PERIOD_S)]:
            value += random.gauss(0, 0.1 * (PERIOD_S / 600 if seconds > -3600 else 1) ** 0.5)
            pushes.append((seconds, f"{kind}-quiet{i}", value))

    rig.must("PUT", "/v1/kinds/" + kind, {"unit": "C", "family": "continuous", "min": -100, "max": 2000})
    ids = sorted({id for _, id, _ in pushes})
    rig.must("POST", "/v1/sensors", [{"id": id, "kind": kind, "reads_per_hour": 0, **place()} for id in ids])
    now = time.time()
    lines = [{"id": id, "value": round(value, 3), "taken_at": date(now + at)} for at, id, value in sorted(pushes)]
    for first in range(0, len(lines), 100):
        if rig.must("POST", "/v1/readings", lines[first : first + 100])["refused"]:
            print("The set-up failed: a push was refused")
            sys.exit(2)

    answer = rig.must("GET", f"/v1/search?kind={kind}&gte=20&wait_ms=0")
    rows = answer["candidates"] + answer["rejected"]
    sure = [row for row in rows if row["id"] in new and row.get("label") != "unchecked"]
    stated = sum(min(row["probability"], 1 - row["probability"]) for row in sure)
    # Each sensor's next nine minutes are played 100 times, so that luck does not decide.
    wrong = sum(is_wrong(row, new[row["id"]]) for row in sure for _ in range(100)) / 100
    print(f"{kind}: {len(sure)} of 200 have a sure label. {stated:.1f} should be wrong, and {wrong:.1f} are.")
    return len(sure), stated, wrong


def is_wrong(row, last):
    present = 20 + 0.928 * (last - 20) + random.gauss(0, 0.95)
    return (present >= 20) != (row["probability"] > 0.5)


random.seed(1)
with Rig(1) as rig:
    sure, stated, wrong = map(sum, zip(*[risks(rig, f"probe-{fleet}") for fleet in range(6)]))
    print(f"The stated risk is {stated / max(sure, 1):.3f}, and the true one {wrong / max(sure, 1):.3f}.")
    sys.exit(1 if wrong - stated > 0.03 * sure else 0)
