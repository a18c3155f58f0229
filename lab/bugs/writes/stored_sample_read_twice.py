#!/usr/bin/env python3
"""A sensor that answers with a stored sample is read again at once. One sample can cost all three of its saved reads.

Promise: P77 (docs/results/storms.md: no sensor that answered is read again within 5 s; docs/apps/search.md: a sensor
rests for 6 s after each read).

Steps, with no fault: three docks answer with a sample that was taken a minute ago, as in the manual's own example of
a weir. An app repeats a search with confidence=1 for 4 s.

Expected: one contact with each. Got: two or three within a second, which all bring the same sample.

Cause: Readings.learn gives Planner.onOutcome the sample's date as the time of the contact, so Silences.rest counts
the rest from a minute ago. Ledger.isResting does not apply, since a reading that cannot verify has no tick. The
third contact probably comes when the same sample is dated some milliseconds later, and so passes for a new one.

How often: every dock in every run. --control has the docks measure on request.
"""

import time

from kit import CONTROL, cause_read, iso, register, row, start_slow_gateway
from rig import Rig

DOCKS = ["a", "b", "c"]
with Rig(3) as rig:
    start_slow_gateway(rig, {id: 12 if CONTROL else {"value": 12, "time": iso(time.time() - 60)} for id in DOCKS})
    wrong = 0
    for id in DOCKS:
        register(rig, id, gateway="g")
        cause_read(rig, id)
        while time.time() < rig.contacts[id][0] + 4:
            row(rig, id, "gte=5&confidence=1&wait_ms=300")
            time.sleep(0.05)
        gaps = [round(later - earlier, 2) for earlier, later in zip(rig.contacts[id], rig.contacts[id][1:])]
        print(id, "seconds between its contacts:", gaps)
        wrong += any(gap < 4 for gap in gaps)
    print(f"{wrong} of {len(DOCKS)} docks answered and were read again within 5 s")
    raise SystemExit(1 if wrong else 0)
