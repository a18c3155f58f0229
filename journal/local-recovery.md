# A lost shard stays a local loss

## The problem

A shard without a majority spoils only the answers that touch it. But the cure was global. From the start of `servers recover` until its end, no answer anywhere was complete, and no sensor could be written, looked up or pushed.
That is 5 to 35 s if all goes well, and for ever if the run is interrupted. If a shard had no copy left, every answer stayed incomplete until a restore. With thousands of shards, one of them closed the city.

## Why it was closed

The reconciler reads a directory row, then every shard's trace of that id, and repairs any difference. Those reads are not of one moment. Beside a writer it would take a move in progress for damage, and could place a second copy.

| Option | Verdict |
|---|---|
| Let both work on every id, and give writers higher versions than repairs | A repair still places its copy in one shard while the writer moves the sensor from a second to a third. Versions order the changes within a shard, and not between shards. |
| Open only the answers, and keep the registry closed | Simple, but pushed readings would stop for the whole city. |
| **Give each id to exactly one of the two** | Built |

## The rule

The entry that begins a run also names its *scope*: the cell ranges of the stuck shards, and the stuck partitions of the directory. Ranges are used and not group ids, since a lost shard is replaced under a new id, and a split may be cut short.
An id is *closed* if its partition, its home or the target of its intent is in the scope. Writers wait for a closed id. The reconciler changes the row of no other.

An open id has an intact row and an intact home, so those are the truth. All that can be wrong is a stale copy in a forced shard, which missed the sensor's departure. The reconciler drops that copy and touches nothing else.
Before, it placed such a sensor again, which cost its ledger and its reading.

A forced map has no scope, and closes everything as before. So does the first recovery of a cluster that 0.1.0 created.

## Why the two never meet

| Danger | What prevents it |
|---|---|
| A writer began before the recovery, and arrives late | Every shard, open or not, raises its version floor before the reconciler looks. |
| The scope grows while writers go by the smaller one | It grows only with a new epoch, whose floor ends their changes. We first meant to add to the scope in place, and found this on paper. |
| A late `FINISH` opens a row that the reconciler is repairing, and a writer then takes it | The directory's fence now carries the floor too, and finishes no older intent. |
| An intent between two open shards is stranded below the floor | The new step `LEAP` lifts it above the floor if it is still open. The usual handover then carries it out, and the sensor keeps its ledger. |
| A push reaches a sensor that the reconciler is about to replace | During a recovery, a shard takes only pushes that name it. Their sender has seen that the id is open. |
| A repair moves a sensor between two open shards, under a query that calls itself complete | Repairs now freeze the source and name the destination, as a handover does. This happens only when a partition was forced. |

No ledger that is lost or has moved earns anything until the recovery ends, in open shards too. So a forced shard probes nothing, however long the run is interrupted.

## Afterwards

Missing sensors can only have been in a forced shard, so the loss keeps the scope's areas. Answers elsewhere stay complete while the operator looks for a backup.

## Tests

`LocalRecoveryTest` asks somewhere else every 2 ms, from before a recovery until after it, and requires every answer to be complete. It also interrupts a run, and checks which writes go on and which wait.
Its first form failed on one sensor that lay exactly on a shard's edge, whose query did touch the lost shard. The test now leaves out such queries.

`RandomLocalRecoveriesTest` writes, moves and lists small areas all through recoveries that overlap or are interrupted, and judges every complete answer.

## An independent check

`MovesAcrossALossTest` was written by someone else. It loses a partition or one half of a split while sensors move in and out, and may then interrupt the run, cut a server off, or lose another.
It looks for each sensor at every place where it has been. A write may be undone only if it came before a loss and went to a closed area. It also checks every `seq` and every budget. All 40 seeds that were run passed.

Reading the code found two bugs, whose logic 0.2.0 has too. `IntactShardsTest` failed on both.

| Bug | Cause | Fix |
|---|---|---|
| Acknowledged pushes were lost from an intact shard, for 4 of 30 sensors, and the report did not name them. | A partition's survivor had a write's intent and had missed its end. The reconciler carried the intent out again, which drops the reading. | If the only copy is the one that the intent asked for, only the row is finished. |
| A kind that was added while a partition was recovered made every answer incomplete until `restore --abandon`. | Its new, empty shard looked like the replacement of a lost one. | Only kinds in the scope can have lost a shard. |

The first form of the first fix removed that only copy by mistake. `IntactShardsTest` caught it, but `RandomLocalRecoveriesTest` passed: it accepts any missing sensor that the cluster owns up to.

## What is left

- A restore still makes every answer incomplete while it runs, and counts every budget as spent, even if it fills one shard.
- A recovery still ends every ticket and cursor from before it, and holds back splits, listings of the registry and backups.
- The loss keeps the areas of all the shards that were forced, and not only of those that lack sensors.
- A write that changes a sensor's share of a device waits for the whole recovery, since the shares are counted again after it.
- A bulk write waits as a whole if one of its rows is closed.

## Two later fixes

| Bug | Fix | Test |
|---|---|---|
| If a partition and a shard were both forced, a sensor that had left that shard had two copies. It was placed again, and so lost the reading and the ledger that its intact shard had. | An older copy in a forced shard is dropped first, as for an open id. The next look then finds one copy, and only mends the row. | `StaleShardTest` |
| A kind that was added just before or during a recovery of the metadata counted as a lost shard, so no answer was complete until `restore --abandon`. | A kind can have lost sensors only if it has a shard from before the recovery, or one was forced. | `KindBeforeRecoveryTest` |

The report of a local loss was said to claim that no answer is complete. It does not, and `StaleShardTest` now holds it to that.
