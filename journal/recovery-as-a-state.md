# A forced recovery is a state in the map

**The problem.** A recovery was a script that ran beside a live cluster. Groups served before they were reconciled, splits went on under it,
what it had done was known only to the server that ran it, and every counter that a survivor turned back gave out old names again. Some twenty
bugs came from that.

**Options.**

| Option | Why not |
|---|---|
| Patch each case: relearn fences, check each cut, walk by cell | Leaves every race with writes and splits, and an interruption still opens a half-mended cluster |
| Stop the cluster and repair offline | Needs a second tool that reads every format, and stops intact shards too |
| **A state in the map, with an epoch** | Chosen |

**How it goes.**

1. One change of the map raises the epoch, writes the lost servers off and sets `recovering`. If the map itself is forced, the entry that revives it does so.
   From then on no answer is complete, the registry waits, and no split or balancing move begins. Groups are still copied back to three.
2. Each stuck group is entered in the map before it is forced. Its first command shuts out older changes. A split that touches a forced group gets its range
   at once; others finish. A split that a forced map has forgotten is found from its parent's successors.
3. Every partition and shard is closed to changes from before the epoch. Each shard seals what it has beyond its range.
4. Each id gets a verdict from its row and its traces in all shards: the highest version stands. That is repeated until a look finds nothing to change.
5. Sealed ranges are dropped, the ranges are checked against the map, and one change ends the state and records what is missing.

Each run has its own epoch, so a run that was thought dead can change nothing once another has begun. An interrupted one does not resume by itself:
forcing is the operator's decision, and `status` asks for it.

**Numbers that leap.** The epoch is at least the Unix time in seconds, so a map that is turned back does not reuse one. Versions, and a forced shard's change
numbers, go on from epoch × 2^20, which stays exact in JSON. Group ids go on from epoch × 1,000. A row leaps when it is next changed.

**What is missing.** A registered sensor with no copy gets a marked tombstone, which registering it again clears. A restore ends the incomplete state only if
no mark is left. Where a shard and directory rows were lost together nothing names the sensors; then only the cluster's own backup, or `--abandon`, ends it.

**Checked by** `RandomRecoveriesTest`: two recoveries a seed amid writes, moves, splits and reads, with lagging and wiped survivors, lost groups,
interrupted and overlapping runs. Its first 80 seeds found three faults in this design: a parting that kept a backup out, a sealed copy that blocked its own
sensor's return, and a refusal that halted the map's leader.

**Cost.** The registry is closed for the whole recovery, also where nothing was stuck: about two seconds, and a pass over all sensors. Versions take eight
bytes a sensor afterwards, in place of one, and change numbers in forced shards too. Group ids have 13 digits.
