# A leader that could write no snapshot left its group at two copies

**How it showed.** In burn seed 10000011 one disk took the log and refused snapshots. Another server was away for two minutes. The three shards that the first one led
then had two copies for the 11 minutes until its disk was replaced, although a third server was ready.

**Cause.** A newcomer needs the leader's latest snapshot, and that one was never written. The leader handed over only once its log was full, after 12,288 entries, which a quiet group may never reach.

**Fix.** A leader hands over once a follower has waited 5 s for a snapshot that its disk refuses. The controller gives no lead to a server whose disk is full.

**What failed first.** Nothing. Counting such a replica as unable to store was not tried, since a lone server would then refuse writes that its log still has room for.

**Test.** `StoppedDiskTest.aLeaderThatCannotWriteTheSnapshotForANewcomerHandsOver` fails without the fix. The seed no longer shows it.

**Checked.** An independent check read the fix, and ran 120 burn seeds with the wider faults, none of which stayed short of copies. It aimed no test at the fix.

**Cost.** Where every voter's disk refuses snapshots, the lead moves every 5 s while a newcomer waits.
