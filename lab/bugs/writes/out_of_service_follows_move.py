#!/usr/bin/env python3
"""A stored "out of service" from ten minutes before a move rejects the sensor at its new place.

Promise: P22 (docs/apps/writes.md: "A sample or a history from before the move no longer counts").

Steps, with no fault: a dock that answers with its stored sample is switched out of service to be carried elsewhere.
Ten minutes later the operator registers it 55 km away. It is read there before it has taken a new sample, and gives
{"out_of_service": true, "time": ...}.

Expected: unchecked, as for a stored value of that time, or for the same word if it is pushed.
Got: rejected with probability 0, for `max_age_s` from the word's time.

Cause: Readings.learnAnswer stores an "out of service" without asking LocationEpochs.rulesOut. Values
(Observations.isLatest) and pushed words (Pushes.takeOutOfService) do ask.

How often: every run. --control has the device give a stored 0 of the same time.
"""

import time

from kit import CONTROL, cause_read, iso, register, row, start_slow_gateway
from rig import Rig, until

with Rig(3) as rig:
    start_slow_gateway(
        rig, {"a": {**({"value": 0} if CONTROL else {"out_of_service": True}), "time": iso(time.time() - 600)}}
    )
    register(rig, "a", gateway="g", paused=True)
    register(rig, "a", gateway="g", paused=False, lat=52)
    cause_read(rig, "a")
    until(
        lambda: any(one["result"] != "unknown" for one in rig.must("GET", "/v1/sensors/a/contacts")["contacts"]),
        "the answer",
        20,
    )
    one = row(rig, "a")
    print("At its new place it is", one["label"], "with probability", one["probability"])
    raise SystemExit(0 if one["label"] == "unchecked" else 1)
