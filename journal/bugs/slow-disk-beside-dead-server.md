# When a server died while another's disk was slow, groups went without a leader for half a minute or more

**Found** by an independent check, on real processes. The same check once saw no leader for 90 s after a power cut in a drain beside a slow disk.

**How it showed.** Three servers. The fsyncs of s2 take 1.5 s, and s3 is killed. Some groups had no leader 40 s later. In the simulation, with fsyncs of up to 8 s, some had none after six minutes.

**Cause.** There were three, and the log's second fsync for each block made each worse.

1. A candidate gave up its term after at most 6.4 s, and a voter asked for a new term as soon as it had voted. A ballot that waits for up to four fsyncs then came too late.
2. Where all disks were slow, every voter stood before it had heard of another's candidacy.
3. On real processes, groups lose their leaders again 17 s after the death.

**Fix.** Only a pre-vote ends an election, and a replica takes no part in one until its vote is durable. A slow candidate announces itself. The controller moves no lead whose election would wait for a slow disk.
[One bad disk](../one-bad-disk.md#elections-beside-a-slow-disk) has the options and numbers.

**The second wave.** We guessed that the controller moved leads for balance, and then that it counted on the dead server's vote. Both guesses were wrong. A trace of real processes showed no handover: the quick server stepped down by itself.
Once the dead server has been dropped, a follower stores that the change is settled. Its answers to empty heartbeats wait for that fsync. The leader sent pulses only while entries were under way, so it took its only follower for silent.
It now sends a pulse to any follower that has been silent for two ticks.

**Two slow disks.** If two disks of three were slow while the third server returned, most groups lost their leaders at once. We guessed again that the controller moved leads, and a trace again showed no move.
The returning replica's survey went on without the follower whose answer waited for its disk, so the leader raised a fence against that follower. The follower lowered it at once, but each repeat of the survey raised it again before a pulse was answered.
The leader so heard nothing for a second, and stepped down. It now counts a follower's answer to a fence as a sign of life. That decides only whether it keeps its lead and the member, and counts toward no commit or read.

`shouldMoveNoLeadWhoseElectionNeedsASlowDisk` now passes, as it did with 15 other seeds. It also shows that `canBeElectedQuickly` is needed: without that, a group has no leader 30 s after the return.

**Cost.** One more small message each tick to a silent member, until that is dropped.

**Tests.** `SlowVoteTest`, `SlowDiskLeadersTest.shouldKeepEachLeaderWhileTheDeadServerIsDropped` and `lab/bugs/replication/slow_disk_beside_dead_server.py`.
