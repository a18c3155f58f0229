#!/usr/bin/env python3
"""A push replaces a reading that the device measured after it. An empty dock becomes a sure match, seconds after it
was verified empty.

Promise: P125 (docs/reference/pushes.md: "A push never replaces a later reading, whether that was pushed or read").

Steps, with no fault and true clocks: a read takes 2 s to reach a dock, as on a slow radio or in a gateway's queue.
Meanwhile the dock pushes its 12 bikes. They are taken, the read arrives, and the dock measures and answers 0. A
second dock pushes "out of service", is mended, and then answers the read with 12.

Expected: the later, measured value stands, or the dock is unchecked because the order is in doubt.
Got: the first dock is verified empty for 5 s. Then the older 12 becomes its reading, under a higher `seq`, and it is
a predicted match at over 0.99. The second dock's answer is thrown away, and it stays rejected with probability 0.

Cause: Readings.answerIn dates an answer as exactly the time of its charge, TimeInterval.at(askedMillis), though the
device measured at some time up to the reply. So any push from between the charge and the measurement counts as later
(Readings.learn, Observations.yieldsToOutOfService). A report in the same doubt leaves the sensor unchecked
(ReportOrder); an answer does not.

How often: every dock in every run. --control makes the same pushes just before the read is asked for.
"""

import time

from kit import CONTROL, cause_read, need, push, register, row, start_slow_gateway
from rig import Rig, until

# What each pushes first, and what it measures afterwards.
DOCKS = {"emptied-1": (12, 0), "emptied-2": (12, 0), "mended-1": (None, 12), "mended-2": (None, 12)}
with Rig(3) as rig:
    start_slow_gateway(rig, {id: later for id, (_, later) in DOCKS.items()})
    for id, (earlier, later) in DOCKS.items():
        rig.down[id] = 2
        register(rig, id, gateway="g", reads_per_hour=4, paused=CONTROL)
        if CONTROL:
            push(rig, id, earlier, pushed := time.time())
            rig.must("PATCH", "/v1/sensors/" + id, {"paused": False})
        if not rig.contacts[id]:
            cause_read(rig, id)
        if not CONTROL:
            time.sleep(0.2)
            push(rig, id, earlier, pushed := time.time())
        until(lambda: id in rig.measured, "the read", 10)
        need(pushed < rig.measured[id], "the push was not the earlier")
    time.sleep(18)
    wrong = 0
    for id, (earlier, later) in DOCKS.items():
        one, state = row(rig, id), rig.must("GET", "/v1/sensors/" + id)
        contacts = rig.must("GET", f"/v1/sensors/{id}/contacts")["contacts"]
        need(any(contact["result"] == "reading" for contact in contacts), "the answer was lost:", contacts)
        wrong += one["label"] == "rejected" if later >= 5 else one["label"].endswith("match")
        print(
            f"{id}: last measured {later}; for gte=5 it is {one['label']} at {one['probability']}, with reading {state['reading']}"
        )
    print(f"{wrong} of {len(DOCKS)} docks go by the earlier push")
    raise SystemExit(1 if wrong else 0)
