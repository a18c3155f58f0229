# A learner outlived its lone voter's entry

**How it showed.** A group was growing from one voter, which restarted and then lost power within one fsync. It elected nobody afterwards.

**Cause.** MicroRaft lets a lone voter commit the first entry of its term before its fsync. The learner stored it, the voter lost it, and the gate's bar was then on a replica that cannot stand.

**Fix.** A lone voter sends neither entries nor a snapshot until an entry of its term is on its disk.

**Test.** `LoneVoterAndLearnerTest` failed before.

**Checked.** An independent check stopped servers at random moments around a promotion, or an election beside a learner, in groups of one to three voters with uneven disks and a backlog.
All 6,000 seeds elected again with every write. With only this fix taken out, 65 of the first 2,000 fail.

**Cost.** Such a learner waits up to two heartbeats after an election.
