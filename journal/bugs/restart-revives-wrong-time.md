# A restart passed a wrong time to another server (fixed)

**How it showed.** In a simulation, s0 of three servers starts two hours ahead. Its clock is put right, and all three crash before it has saved the new time. Then s0 and s1 start, and s2 follows 0.5 s later.
For 2 s, s1 was two hours ahead. Answers gave a reading of a moment ago the `age_s` 7,200, and its shard then dropped its dates.

**Cause.** The two servers swapped times. s0 [carried its old time](ages-after-wrong-clocks.md#without-a-reboot) over the restart, and told it to s1. No time had a majority, so s1 took the latest.
In the same moment s0 heard that s1 kept the time of s0's wall clock, and took that. So s1 went by a time that nobody kept, until it asked again.

**Fix.** Where no time has a majority, a server passes over the time of one whose wall clock has been set to its own (`Agreement.latestLasting`).
It cannot know which of the two times was true, so it counts as having lost track: it gives no ages by the wall clock for 5 s, and the shards that it leads drop their dates.

We ran the options on this case and on its mirror, which looks the same to both servers. There the saved time is true: both clocks are set back 60 s, and the other server reboots.

| Option | This case | The mirror, if the rebooted server leads the shard |
|---|---|---|
| As it was | Ages 2 h too old for 2 s, then none | Some ages 60 s too young at first, then none |
| Only pass the time over | True ages | Ages stay 60 s too young |
| **Pass it over, and drop the dates** | No wrong age | No ages |

**Test.** `ClockAcrossRestartTest.shouldKeepAgesTrueWhenAServerThatOnceStartedAheadRestartsBesideOneOther` fails on all four seeds without the fix. A first version asked only s0, on one seed, and passed. The next test there has the mirror.

**Cost.** The sensors of those shards are unchecked until they are read again, as they were before.

**Left.** In the mirror, shards that another server leads keep ages that are 60 s too young, with or without this fix. That is [the known issue](ages-after-wrong-clocks.md) of a majority with one wrong time, though only one of the two machines has to reboot.
