# Large shards, and merges

## The problem

Each shard of 25,000 sensors had a Raft group, so a server with a million sensors and five copies held 200 groups. [One timing](shared-beat.md#the-whole) had put the gain from shards of 200,000 at 16% to 20% of the background work,
and we expected more at full size. An existing cluster could not have had them, since shards never merged.

**We built both, and the gain is 7%.** That is less than half of what we expected, for about 1,200 lines and a new way to lose a range.

## What it gains

`lab/background.py` ran 4 million sensors and 8,000 queries a second on five servers of four idle cores. Both sides are one build, run in turn. `--shard-sensors=24999` turns large shards off.
There were only two pairs, since a run takes five minutes. Each was measured for 25 s, after 90 s of traffic.

| Seed | Groups | Background, cores | `loop` | `file` | `query` | Contacts a sensor-hour | µs a contact | No-wait p99, ms | Waited; median, ms |
|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 7501 | 177 | 2.65 | 1.71 | 0.10 | 2.74 | 5.56 | 430 | 4.1 | 16%; 297 |
| 7501 | 83 | **2.47** | 1.58 | 0.06 | 2.77 | 5.83 | 380 | 3.9 | 17%; 292 |
| 7502 | 177 | 2.59 | 1.67 | 0.07 | 2.59 | 5.44 | 427 | 4.0 | 17%; 300 |
| 7502 | 83 | **2.40** | 1.55 | 0.04 | 2.64 | 5.60 | 386 | 3.9 | 15%; 282 |

So a group costs each of its replicas about 0.0004 cores. **Removing all the other 83 would save only another 7%,** and that is the limit of this whole line of work. The network's thread and its packets did not change.
Queries were no cheaper either, though they cross fewer shards.

Contacts were 3% to 5% higher, in a cluster that is two minutes old and reads as fast as its pace allows. We think that a large shard lends its quiet places' pace to its busy ones, but did not show that.
These replays go on for longer. They have 300,000 docks on one server, over minutes 15 to 35, and ran once each.

| Traffic | Shards | Contacts a sensor-hour | Missed; false; unchecked, % | Queries that waited; median, ms |
|---|---|--:|---|---|
| Seed 7401 | Usual | 5.50 | 1.30; 1.20; 4.25 | 88,130; 260 |
| | Large | **4.28** | 1.41; 1.29; 4.43 | 78,233; 246 |

Large shards bought a fifth fewer reads there, and had about 8% more errors. One seed cannot say whether that is a better trade or only another price, since a young shard's price is largely set by its first seconds. No whole day was replayed at this size.

**That a hot place does not hold up its shard's others is not shown.** With a herd of 3,000 queries every 30 s (seed 7402), large shards kept the promises, took 5.33 contacts, and left 5.3% unchecked. The same replay on usual shards did not finish in time.
Searches take no lock and any replica serves them, and a shard that stays busy is still split. But its places share one price and one pace.

## The size

| Option | Verdict |
|---|---|
| 200,000 | It removes seven eighths of the groups where 100,000 removes three quarters, and doubles every rebuild, snapshot and pass over a table. |
| By the cluster's total of sensors | A bulk load announces one kind at a time, and a rare kind's shard would span several crews. |
| By the kind's total | A load in order of place fills its first shard while the total is still small, and that shard would be split. It only decides merges, and the shards that are made ahead of a load. |
| **By the kind's number of shards** | It is in the metadata before the load. Shards stay usual until the kind has three for each server. Splits happen below that number and merges above it, so they cannot undo each other. |

A split still moves at most 30,000 sensors, and a donor has at most 35,000, so no more sensors wait than before. A large shard sheds small ones, which merge a day later.
Only neighbours with the same servers and leader merge, so the balancer has next to nothing to do. In `ModelCity`, with a million sensors for each server:

| Servers | Shards before; after | Copies that then moved | Busiest server; busiest leader, over the average |
|--:|---|--:|---|
| 5 | 205; 53 | 0 | 1.00; 1.01 |
| 7 | 286; 88 | 12 | 1.08; 1.12 |
| 10 | 409; 110 | 50 | 1.05; 1.10 |

## The merge

| Option | Verdict |
|---|---|
| Several shards behind one log | A shard's id would no longer be its group's, in placement, status, recovery, rescue and backup. It keeps a planner for each, which the replays do not call for. |
| Move the sensors one by one, and retire the empty range | A sensor's shard follows from its cell, so nothing can move until the range has. |
| A new group as the child of several parents | Ranges would still only shrink. But 100,000 sensors would be sealed at once, and a recovery would have to read parents that own no range. |
| Collect the image in the lower shard, and build the joined table in the background | It holds the shard twice. Either the lower shard stops for the build, or replicas differ by whether they had it ready. |
| **Put the rows straight into the lower shard's table** | Nothing is built twice, and an entry takes about 2 ms. The donor's side is a split's, unchanged. The lower shard keeps no count, since a repeated row is passed over. |

[The manual](../docs/internals/architecture.md#one-merge) has the steps. The three open questions of the earlier plan came out like this.

- **Pins.** We had thought that two histories of change numbers cannot be joined. They can, since a pin is for a range of cells and the halves share no cell. Each row keeps its numbers, and only the oldest change that may be pinned differs by range.
- **Forced recovery.** It calls the merge off. What the lower shard has taken then looks like the sealed top of a parent that missed a split, which a recovery already knows how to save.
- **Late commands.** "Every step is safe to repeat" had rested on ranges that only shrink. A late `Seal` and `Drop` of the split that a merge undoes would destroy the range. Such commands now carry a version of the metadata.

### On real servers

Five servers with 1.5 million sensors and 3,000 queries a second merged shards about every 2 s, beside other work on the machine. Every query was answered whole.
The median of each second's no-wait p99 was about 10 ms before, **20 ms during the first eight merges, with one second at 84 ms,** and about 7 ms during the rest. We take the rise to be code that had yet to be compiled, but did not profile it.
It was one run, and the same cluster had 20 ms for a while before any merge. Splits and repairs of large shards were not timed.

The tidying that follows a merge holds that one shard twice, as any tidying does. In a replay, the longest task of applying entries took 270 ms with large shards and 132 ms without, both soon after the load.

## What went wrong

| Found by | Fault | Cure |
|---|---|---|
| Burn seed 13000013 | **An old bug of splits.** Replicas learnt differently from a reading that came while a range was sealed, by whether they built the remainder at the seal or at the drop. Merges made splits common enough to show it. | Sealed sensors leave their districts. |
| Burn seed 12000003 | That left a district empty, and the planner divided by its size. | A guard |
| Burn seed 33000013 | **A wrong answer.** A donor's readings got new numbers if the lower shard's floor was higher, as a restore needs. But a recovery raises the floor of forced shards only. | A shard stores which floor is a restore's. |
| `RandomRecoveriesTest` | A recovery turned a sensor back to an old place, where it should have called it missing. The survivor had missed a merge, and a split since then hid that. | A shard stores its last merge, and one that lacks a merge counts as emptied. |
| Our first guess at that | It was wrong, but showed another fault: a donor's old record of a departure could replace the lower shard's newer one. | The newer is kept. |
| Burn seed 12000002 | Watches said that they had skipped a change, since the donor's trail goes with it. | The donor stays sealed for a second, in which each watch looks twice. |
| `BriefChangesTest` | Following the grown shard afresh lost the lower half's own trail. | Only a watch that did not look in that second does so. |
| An independent check | **A wrong answer.** A complete listing missed sensors. The donor had answered before its drop, and the lower shard only after a sensor had moved from its own range into the donor's. | An arrival counts only in the part whose range holds it. |
| Reading the code | The controller took a range that had grown for proof that its rows had come. A recovery can grow it with half of them. | An explicit acknowledgement. The Spin model has this as a planted bug. |
| Reading the code | A query with old metadata asks the merged shard twice, and a sensor may move within it between the two parts. | Such a round is taken again. No test stages it. |
| Reading the code | A replica that has missed the merge sends a query to the donor, which sends it back. | At most 12 successors in a row. No test stages it. |

A split's remainder used to be thrown away at any registration, and built on the loop at the drop. That would take most of a second for a large shard, so it now follows such writes too.

## Checks

105 runs of the burn with merges had the failures above. The last 49 of them passed, on one to eight servers, with 15 forced recoveries and 24 rescues. That was before the cures for seed 33000013 and for the recovery that went too far back, and is fewer than the few hundred seeds that such a change should get.
Seed 33000013 was found in another run. It passes on that build with the cure, and `MergeTest` stages its cause. Nothing ran beside real servers of 0.4.0.

## What it costs

- If a forced recovery goes on from a replica that missed a whole merge, the donor's sensors are missing, and it says so. Without the merge it would have lost only their latest changes.
- An app's two repeated verifications a second are for each shard, so a large shard's area has a quarter of what it had.
- A merged shard learns its demand again, and the donor's districts and prices are lost. So shards in a storm do not merge.
- A server whose metadata is over 10 s behind a merge gives incomplete answers for the donor's range.
