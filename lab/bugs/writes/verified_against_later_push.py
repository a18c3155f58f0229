#!/usr/bin/env python3
"""A dock turns into a verified match after it has pushed that it is empty, and that push was acknowledged.

Promise: P109 (docs/reference/pushes.md: "If its value differs from a verified reading's, it ends that
verification"), and P108 ("A read of the sensor is under way: probabilities, labels and age_s follow the push at
once").

Steps, with no fault: a dock is read and measures 12 bikes; the reply takes 1.5 s. Meanwhile the bikes are taken, and
the dock pushes 0. Searches for gte=5 now reject it. Then the older reply arrives.

Expected: it stays rejected, or is unchecked, just as when the reply arrives before the push.
Got: `verified-match` with the reading 12 and probability 0.51, until 5 s after the read.

Cause: Readings.learnAnswer lets every answer that was measured on request verify. Readings.learn sees that a later
push is waiting and keeps it in the forecast, but nothing compares the values. Only Pushes.take ends a verification,
so it depends on the order of arrival.

How often: every dock in every run. --control lets the reply arrive before the push.
"""

import time

from kit import CONTROL, cause_read, need, push, register, row, start_slow_gateway
from rig import Rig, until

DOCKS = ["a", "b", "c"]
with Rig(3) as rig:
    start_slow_gateway(rig, {id: 12 for id in DOCKS})
    wrong = 0
    for id in DOCKS:
        rig.up[id] = 0 if CONTROL else 1.5
        register(rig, id, gateway="g", reads_per_hour=4)
        cause_read(rig, id)
        if CONTROL:
            until(lambda: rig.must("GET", "/v1/sensors/" + id)["reading"], "the reading", 10)
        time.sleep(0.2)
        rig.values[id] = 0
        need(push(rig, id, 0)["created"] == 1, "the push was not taken")
        labels, end = [], time.time() + 5
        while time.time() < end:
            label = row(rig, id)["label"]
            labels += [label] * (labels[-1:] != [label])
            time.sleep(0.1)
        print(id, "after its push of 0 was acknowledged:", " -> ".join(labels))
        wrong += "verified-match" in labels
    print(f"{wrong} of {len(DOCKS)} empty docks were verified matches for gte=5")
    raise SystemExit(1 if wrong else 0)
