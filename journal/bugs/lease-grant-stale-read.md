# A lease's grant showed an entry too early

**How it showed.** With no fault, one client saw a sensor's `seq` go 1, 1, 2, 1, asking a follower and the leader in turn. Real threads on two shared cores did so 11 times in 45 s.

**Cause.** A leader releases an entry for commit, and publishes its commit index a moment later. A follower's question that arrived in between, on the network's thread, was answered
with the released index. The follower showed that entry, while the leader's own reads still went by the published index. The simulation runs tasks whole, so no seed could show it.

**Fix.** An answer never goes above the published index. If the lease would have to begin above it, that round grants none. The other way in which a follower learns of a commit, the
message to holders, leaves only after the step has published.

**Test.** `PreemptedCommitTest` holds the leader's loop inside the commit while its other threads run. It fails without the fix.

**Checked.** An independent check held a leader's or a follower's loop at random looks at the clock, on 40 seeds, and meanwhile asked all three servers in any order, some 400 times a seed. No number went back.
The reproduction with real threads passed for 90 s on a crowded machine. `PreemptedCommitTest` would have passed with no answer seen, and now demands some.

**Cost.** A renewal that falls inside a commit is refused, and reads take rounds until the next one, at most 200 ms later.
