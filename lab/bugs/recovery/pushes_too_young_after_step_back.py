#!/usr/bin/env python3
"""Once fast clocks have been put right, pushed readings are too young by as much, with no fault and no reboot.

Promises: P23 and P20 (docs/reference/search-api.md: `age_s` is never younger than the evidence;
runbooks/wrong-clock.md).

Steps: three servers whose clocks are 120 s ahead, and a pushed reading in each of four shards. Set the clocks right,
one every 6 s. The servers take the new time 15 minutes later.
Expected: true ages, or unchecked sensors, as with --control, in which a sensor of each shard has also been read.
Got: predicted matches with `age_s` 823 after 943 s. So their forecasts outlast `max_age_s` by the whole step.

Cause: ContactPipeline calls DateWatch.noteDating only for charges and reports. A leader that has dated only pushes
has no datedLeadMillis, so findsWrongDates misses the step unless a date is still in the future.
How often: all four shards in 2 of 2 runs, of which one also paused two servers at the step.
It takes 16 minutes, and needs libfaketime.
"""

import time

from common import CONTROL, Clocks, verdict

with Clocks(3) as rig:
    if CONTROL:
        rig.read_in_each_shard()
        rig.add_gateway(paused=True)
    rig.push_in_each_shard()
    time.sleep(3)
    began = time.time()
    rig.put_clocks_right()
    time.sleep(began + 890 - time.time())
    rig.too_young()
    time.sleep(50)
    verdict(rig.too_young())
