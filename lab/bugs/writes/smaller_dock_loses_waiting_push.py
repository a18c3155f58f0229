#!/usr/bin/env python3
"""A change that makes a sensor's old reading impossible also erases its newer, valid and acknowledged push, if that
is still waiting.

Promise: P108 (docs/reference/pushes.md: an acknowledged push is saved, and is shown within 16 s). openapi.yaml has a
narrower range forget only "the readings outside it".

Steps, with no fault: a dock was read as 40. While its next read is out, and goes unanswered, it pushes 8, which is
`created`. The operator then lowers its capacity to 10. A second dock was read as 77, and the operator declares that
a fault code.

Expected: the reading 8, and a predicted match. Got: no reading and no probability, for good. A repeat of the push is
`unchanged`. A push to an armed sensor waits until its arm ends, so by the code it needs no race there.

Cause: ShardState.forgetImpossibleReading looks only at the shown reading, and forgetReadings also clears the model's
last value and the waiting flag. UplinkSchedules still has the push's time.

How often: both docks in every run. --control makes changes that leave the old readings possible.
"""

import time

from kit import CONTROL, cause_read, need, push, register, row, start_slow_gateway
from rig import Rig, until

with Rig(3) as rig:

    def reading(id):
        return rig.must("GET", "/v1/sensors/" + id)["reading"] or {}

    changes = {
        "smaller": lambda: register(rig, "smaller", gateway="g", capacity=45 if CONTROL else 10),
        "faulty": lambda: rig.must("PATCH", "/v1/kinds/bike-dock", {"fault_codes": [78 if CONTROL else 77]}),
    }
    start_slow_gateway(rig, {"smaller": 40, "faulty": 77})
    taken = {}
    for id, change in changes.items():
        register(rig, id, gateway="g", capacity=50)
        until(lambda: row(rig, id, "gte=5&confidence=1&wait_ms=4000") and reading(id), "the reading", 40)
        time.sleep(6)
        rig.up[id] = 600
        cause_read(rig, id)
        taken[id] = time.time()
        need(push(rig, id, 8, taken[id])["created"] == 1)
        change()
    time.sleep(17)
    lost = 0
    for id in changes:
        again = push(rig, id, 8, taken[id])
        print(id, "has the reading", reading(id), "after a repeat that got", again)
        lost += reading(id).get("value") != 8
    print(lost, "of 2 acknowledged pushes were lost")
    raise SystemExit(1 if lost else 0)
