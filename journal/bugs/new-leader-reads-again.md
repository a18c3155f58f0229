# A new leader read a sensor again within five seconds

**Found by** an independent check of the promises, which saw a gap of 4.8 s amid faults.

**How it showed.** In the simulation, a probe left its gateway 1.7 s late, and the shard's leader died just after. The next read came 4.2 s later, or 4.5 s if the outcome had reached the log.

**Cause.** Every replica rests a sensor for 6 s from its charge. Only the leader that heard the answer knew how much later that came.

**Fix.** Every replica notes the charges that closed in the last 5 s of shard time, and a new leader rests those sensors. It also rests one whose charge it closes without having sent the probe. Nothing new is stored.
A replica that has just loaded a snapshot, or is a split's new half, lacks the notes from before that.

**What failed.** Inferring the rest from the ledger's debt needs no notes, but also held up sensors that were read minutes ago, and `IdleShardTimeTest` caught that.
Our first two tests passed without any fix, since they restarted a lone server, which takes longer than the rest.

**Cost.** A sensor that was being read as its leader changed waits up to 5 s longer for its next read.

**Test.** `RestAfterAnAnswerTest.throughAChangeOfLeader`.
`throughASplit` there is an expected failure: sensors that take 3 s to answer are read again 4 s after their answers. With no split they rest long enough (`thatCameSlowly`). The leader that has just loaded a snapshot has no test.
