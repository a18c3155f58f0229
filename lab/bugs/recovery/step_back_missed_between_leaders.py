#!/usr/bin/env python3
"""A step back of the cluster's time is missed if a shard has no leader at that moment, so its ages stay too young.

Promises: P23 and P20 (docs/reference/search-api.md: `age_s` is never younger than the evidence;
runbooks/wrong-clock.md).

Steps: three servers whose clocks are 120 s ahead. Each of four shards has a read and a pushed reading. Set the
clocks right, one every 6 s. The servers take the new time 15 minutes later. Two of them are paused for 30 s around
then.
Expected: true ages, or unchecked sensors, as with --control, which pauses none.
Got: in one shard, a predicted match with `age_s` 823 after 943 s.

Cause: DateWatch lives in one leader's term. The next leader adopts the inherited dates under the new time.
How often: 2 of 2 runs. It takes 17 minutes, and needs libfaketime.
"""

import time

from common import CONTROL, Clocks, verdict

with Clocks(3) as rig:
    rig.read_in_each_shard()
    rig.add_gateway(paused=True)
    rig.push_in_each_shard()
    time.sleep(3)
    began = time.time()
    rig.put_clocks_right()
    time.sleep(began + 890 - time.time())
    rig.too_young()
    for n in () if CONTROL else (2, 3):
        rig.signal(n, "STOP")
    time.sleep(began + 920 - time.time())
    for n in (2, 3):
        rig.signal(n, "CONT")
    time.sleep(20)
    verdict(rig.too_young())
