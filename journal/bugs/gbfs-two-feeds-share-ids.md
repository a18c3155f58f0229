# Two feeds that start together get past the guard on clashing ids, and stations then show another system's counts

An independent check found it on real processes, and `adb4a9b2:lab/bugs/connectors/gbfs_two_feeds_share_ids.py` shows it. The cause comes from reading the code.

**Promise:** P22, P112, and docs/sensors/gbfs.md: a station is left out if its id is that of another gateway's sensor over 50 m away.

**Steps:** Two systems number their stations from 1, 700 m apart, and neither has an --id-prefix. The feeds answer both gateways at one moment (it also showed with no such barrier). --control starts one after the other.

Got, in 4 of 6 runs: both gateways push to the same sensors, so full stations read 0 and empty ones 12.

**Cause:** StationRegistrar.register looks ids up and then writes with no condition. The server's own check (same_sensor) allows 1 km, and any gateway.

**Fix.** Stations are written with the new parameter `same_gateway`, so the server refuses another gateway's id in the same step. A server of 0.3.0 lacks it, and gets the plain write.
We first created each station by itself with `If-None-Match`, which needs nothing new. It ended the race, but 132,000 stations were not registered within 150 s. In bulk, that whole script takes 36 s.

**Test.** `GbfsFeedTest.anIdThatAnotherFeedTakesAfterItWasLookedUpIsLeftAlone`.
