# One fast clock cost whole shards their evidence

**How it showed.** An independent check of replication found it on real servers, with `adb4a9b2:lab/bugs/replication/one_fast_clock_undates_shards.py`.
After a power cut, one machine of three booted an hour ahead. Every sensor of some shards turned unchecked.

**Cause.** While two servers ran, both went by the later time. The third's return let shards elect leaders before the clocks were next compared. Such a leader took the fast time for that of its shard's dates, and then saw it go back.

**Fix.** While the servers that it hears differ and no time has a majority, a new leader waits up to 3 s before it dates or reads anything. That is longer than a round of comparing.

**Test.** `ClocksPutRightTest.shouldKeepAllEvidenceWhenOneOfThreeBootsAheadAfterAPowerCut` failed at five of its six timings before.
