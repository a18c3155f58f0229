#!/usr/bin/env python3
"""After its neighbours' fault code is declared, a delayed push replaces a sound sensor's later reading, and makes it
a false match.

Promise: P125 (docs/reference/pushes.md: "A push never replaces a later reading, whether that was pushed or read").

Steps, with no fault and true clocks: an air monitor is read as 10. Sixty neighbours, which push every ten minutes,
all push 777. The operator declares 777 a fault code. Then a push of 200 arrives, which the first monitor took five
minutes before it was read.

Expected: `unchanged`, and the reading stays 10. Got: `created`; the reading is the older 200, under a higher `seq`,
and the monitor is a predicted match for gte=50 at over 0.99.

Cause: FalseStorms.distrust leaves each sensor of the district with its reading but an empty model.
Misdating.isUndated takes that for a reading whose clock was wrong, so Observations.readingMillis is 0, and any push
is the latest.

How often: every run. --control declares a code that nobody has sent.
"""

import random
import time

from kit import CONTROL, iso, push, register, row, start_slow_gateway
from rig import Rig, until

KIND = "air-monitor"
with Rig(3) as rig:
    chance, neighbours = random.Random(1), [f"n{n}" for n in range(60)]

    def reading():
        return rig.must("GET", "/v1/sensors/a")["reading"]

    start_slow_gateway(rig, {"a": 10})
    rig.must(
        "POST",
        "/v1/sensors",
        [
            {
                "id": id,
                "kind": KIND,
                "lat": 51.5 + chance.uniform(-0.004, 0.004),
                "lon": -0.12 + chance.uniform(-0.004, 0.004),
                "reads_per_hour": 0,
            }
            for id in neighbours
        ],
    )
    register(rig, "a", KIND, gateway="g")
    print(
        "Read:", until(lambda: row(rig, "a", "gte=5&confidence=1&wait_ms=4000", KIND) and reading(), "the reading", 40)
    )
    rig.must("PATCH", "/v1/sensors/a", {"paused": True})  # So that no further read hides the result.
    start = time.time() - 30 * 600 - 5
    rig.must(
        "POST",
        "/v1/readings",
        [
            {
                "id": id,
                "value": 777 if step == 30 else round(chance.gauss(10, 1), 1),
                "taken_at": iso(start + step * 600),
            }
            for step in range(31)
            for id in neighbours
        ],
    )
    rig.must("PATCH", "/v1/kinds/" + KIND, {"fault_codes": [778 if CONTROL else 777]})
    time.sleep(6)
    print("The old push:", push(rig, "a", 200, time.time() - 320))
    print("Now:", reading(), row(rig, "a", "gte=50&wait_ms=0", KIND)["label"])
    raise SystemExit(1 if (reading() or {}).get("value") == 200 else 0)
