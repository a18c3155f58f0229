#!/usr/bin/env python3
"""An "out of service" that is on its way from the device undoes a later, acknowledged push. The working dock is then
rejected.

Promise: P108 (docs/reference/pushes.md: labels follow a push, also while a read is under way), and P25 with
docs/sensors/pushed-readings.md ("matches nothing until it gives a later value").

Steps, with no fault: a dock is read and answers "out of service"; that reply takes 3 s to reach the gateway. A
second after the answer the dock is back in service and pushes 12 bikes, which is acknowledged as `created` and shown
as a match. Then the reply arrives.

Expected: the dock stays a match, or at worst is unchecked because the order is in doubt.
Got: it is rejected with probability 0 in complete answers, until its next value or `max_age_s`. GET /v1/sensors
shows the later reading of 12 beside `answered_out_of_service: true`.

Cause: Readings.answerIn gives the answer 10 s of doubt, so Observations.isBeforeReading lets it in, and
storeOutOfService stores it with its exact, earlier date. ServiceOdds.lastObservationMillis would leave that
unchecked while the push waits, but Pushes.showIfDue at once makes the push the shown reading, and then the older
word counts as evidence.

How often: every dock in every run. --control lets the reply arrive before the push.
"""

import time

from kit import CONTROL, cause_read, need, push, register, row, start_slow_gateway
from rig import Rig

DOCKS = ["a", "b", "c"]
with Rig(3) as rig:
    start_slow_gateway(rig, {id: {"out_of_service": True} for id in DOCKS})
    for id in DOCKS:
        rig.up[id] = 0 if CONTROL else 3
        register(rig, id, gateway="g", reads_per_hour=4)
        cause_read(rig, id)
        time.sleep(1)
        rig.values[id] = 12
        need(push(rig, id, 12)["created"] == 1, "the push was not taken")
    time.sleep(20)
    rows = [row(rig, id) for id in DOCKS]
    for one in rows:
        state = rig.must("GET", "/v1/sensors/" + one["id"])
        print(
            one["id"],
            one["label"],
            one["probability"],
            state["reading"],
            "out of service:",
            state["answered_out_of_service"],
        )
    wrong = sum(one["label"] == "rejected" for one in rows)
    print(f"{wrong} of {len(DOCKS)} docks whose last word was 12 bikes are rejected for gte=5")
    raise SystemExit(1 if wrong else 0)
