#!/usr/bin/env python3
"""After a change of a kind's max_age_s has its 200, /estimate goes by the old limit for up to a second.

Promise: P80 (docs/reference/write-order.md: a change to a kind gets its 200 once every shard uses it), and P31
(`doubt` is given where a search would distrust the forecast).

Steps, with no fault: a dock's reading is 100 s old. Set max_age_s to 10 and 3,600 in turn, and after each 200 ask
for its estimate.

Expected: `doubt: old-evidence` with 10, and no doubt with 3,600. Got: the answer for the limit before.

Cause: Estimates.make reads the replica's EvidenceAge. A search sets its limit from the metadata first (LocalParts).
For an estimate only ShardUpkeep.run does, once a second.

How often: in every run, in a quarter to a half of the estimates. --control waits 3 s after each 200.
"""

import time

from kit import CONTROL, push, register
from rig import Rig

with Rig(3) as rig:
    register(rig, "a", reads_per_hour=0)
    push(rig, "a", 12, time.time() - 100)
    wrong = 0
    for seconds in [10, 3600] * 4:
        rig.must("PATCH", "/v1/kinds/bike-dock", {"max_age_s": seconds})
        time.sleep(3 if CONTROL else 0)
        doubts = [rig.must("GET", "/v1/sensors/a/estimate", server=n).get("doubt") for n in rig.servers]
        print(seconds, doubts)
        wrong += sum((doubt is None) == (seconds == 10) for doubt in doubts)
        time.sleep(0 if CONTROL else 1.5)
    print(wrong, "of 24 estimates went by the former limit")
    raise SystemExit(1 if wrong else 0)
