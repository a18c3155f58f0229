# A promotion behind a backlog stranded a group

**How it showed.** A leader was killed while it took a dropped server back, with more entries waiting than one message holds. The group elected nobody, with all three servers up.

**Cause.** The newcomer was sent uncommitted entries as soon as its promotion was appended, and the first message ended before the promotion. So the most complete log was a learner's, which sets the gate's bar and cannot stand.

**Fix.** A newcomer gets uncommitted entries only once the leader and another voter have its promotion on disk, as it already did beside three voters. If the only other voter lags or there is none, the leader's disk is enough, since the newcomer is then needed to commit.

**Test.** `PromotionBacklogTest` failed before.

**Checked.** An independent check stopped servers at random moments around a promotion, or an election beside a learner, in groups of one to three voters with uneven disks and a backlog.
All 6,000 seeds elected again with every write. With only this fix taken out, 15 of the first 2,000 fail.

**Cost.** A promotion takes one more fsync.
