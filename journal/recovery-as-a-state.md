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

**Cost.** Until recoveries [became local](local-recovery.md), and still if the map is forced, the registry is closed for the whole recovery, also where nothing was stuck: about two seconds then, and a pass over all sensors. With stuck groups it is
usually 5 to 35 s in the simulation, and [30 s pass first](bugs/lost-server-returns.md) if the map has lost two servers. Versions take eight
bytes a sensor afterwards, in place of one, and change numbers in forced shards too. Group ids have 13 digits.

## Seeds

`RandomRecoveriesTest` has no arms and no restores, and its lost servers return only once all is quiet. `RandomRestoresTest` has four docks, and no writes during a fault.
`RandomDisastersTest` puts it all together, twice a seed, on three to seven servers:

- **Traffic** never stops: writes, moves, removals, splits, drains, searches, and docks that are armed.
- **The survivor** lags by up to 50 s, stopped or cut off. Or it is wiped, damaged, or lost too.
- **Runs** of a recovery or a restore overlap, and any server is stopped, paused or cut off meanwhile.
- **Lost servers** boot, on their folders or empty, during the recovery, after it, or while every survivor is away.

It judges every complete answer against the acknowledged writes, every `seq` and version, and the docks' contacts. It does not upload models. Of 429 seeds that we counted, 94 had
named missing sensors, 50 a lost partition, 73 a lost shard, 4 a survivor that was reported as new or damaged, and 390 a restore.

| Test | Seeds | Code | Failed |
|---|--:|---|---|
| `RandomRecoveriesTest`, `RandomRestoresTest` | 600 and 150 | e77f0185 | None |
| `RandomDisastersTest`, without drains or damage | 30 | e77f0185 | [One](bugs/lost-server-returns.md), and six by a mistake in the test's own bookkeeping |
| The same | 725 | With that fixed | None |
| `RandomDisastersTest` | 676 | a55d57fb, before its rebase | Two for [a draining survivor](bugs/draining-survivor.md), two for [one that was not found](bugs/survivor-not-found.md) |
| The same, on new seeds from 40000, 50000 and 60000 | 643 | 4acad6b5, before its rebase | None |
| From 70000, 80000 and 90000 | 1,400 | 4acad6b5 | 90373, by the test's own mistake |
| From 110000 | 243 | 636254f8 | None |
| `RandomRecoveriesTest`, `RandomRestoresTest`, from 200000 | 60 and 150 | 4acad6b5, before its rebase | None |

In seed 90373 the map had just moved off a drained server, whose cached map still named it. The test took that for a copy, and lost all three true ones. The recovery then said
that no replica of the map was left, as the manual has it. The test now asks the replicas themselves before it loses a third server; its checks are unchanged, and that seed passes. An independent check read that change, ran nothing, and agreed.
It noted that a few seeds, during a move of the map, now get a milder fate.
An earlier start of the 676 was given up after some 60 seeds, since the test compared while its own writes were still under way.
