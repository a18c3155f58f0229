# The first lost packets after a calm make answers incomplete

**How it showed.** [An independent check](../promise-check.md) of real servers had 2 incomplete pages of 1,162, 2 s after a server began to lose 10% of its packets (P29). They said that they were incomplete.
That run was not traced. The simulation shows the same, if every link begins to lose 10% after over a minute of calm: in 19 of 20 seeds, and only for searches sent in the first 0.8 s of 8.

**Cause.** TCP takes 200 ms or more to send a packet again, and a search waits 200 ms for its shard to be confirmed. A server [waits 3.5 s](slow-server-spoils-answers.md) only once it has seen a stall end, so the searches that meet the first are lost.
`LossyNetworkTest` had left out its first 3 s.

**What was tried.** A longer wait for a first stall, and a search that waits on if its server has become patient meanwhile. Seeds with an incomplete answer, of 160 searches each:

| First wait | As it is | And waiting on |
|---|--:|--:|
| 200 ms | 19 of 20 | 14 of 20; 26 of 40 others |
| 300 ms | | 18 of 40 |
| 500 ms | | 2 of 20 |
| 700 ms | 10 of 20 | 0 of 20; 0 of 100 others |

The last cures it, and was not kept. To a follower, lost packets look like a leader that has paused, and `FailoverTest.shouldMakeOnlyTheFirstQueriesWaitForAPausedLeader` requires that searches no longer wait 350 ms into such a pause.
That test failed at 300 and at 700 ms. So did `SlowServerTest.leadersStayWhenAllAreSlow`, with 16 incomplete answers of 180 at 700 ms, for a reason that was not traced. Neither test was changed.

**Test.** `LossyNetworkTest.soDoesALossThatBeginsAfterALongCalm` is expected to fail.

**Outcome.** Fixed by [reads without a leader](../reads-without-a-leader.md). A paused leader no longer makes a search wait, so the wait for a silent *quorum* could become 750 ms. The test passes, and so did 76 other seeds on three and five servers, with no incomplete answer in 31,160.
