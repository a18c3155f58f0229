# Tidying the structure before 0.5.0

The planner and all formats were frozen, so this was the time to move code. Nothing here was meant to change an answer.

**How we know that it did not.** A replay repeats exactly from its seed, and a changed last bit of one probability soon changes which sensor is read. So we replayed `storm-front`, cut down to 16,000 sensors of four kinds, for 14 minutes with a storm over 6,000 of them.
It makes 22,334 contacts and checks 2.6 million labels. `report.json` and `summary.txt` were the same to the byte before and after the split of the forecasts, and again before and after all the rest.
That replay has no fault, merge or old log. For those we rely on the tests. One of those did notice a move: a planted bug names the class whose call it replaces.

## Three packages for the forecasts

**The problem.** `core.forecast` had 74 classes with three jobs: one sensor's model, what neighbours share, and serving chances from a cache. Any of them could read any other's fields, and they did.
`Forecaster` and `Chances` reached into a district's hypotheses, hedge and lookout, and `Neighbours` reached back into the packed rows.

| Option | Verdict |
|---|---|
| Only move the files | `Neighbours` uses `ModelRows`, which holds a `ShiftResponse` and a `Sketch`, so the packages would form a cycle. Districts, hypotheses, hedges and scales would all be public. |
| A fourth package for the cache | The cache reads the very scratch space that `Chances` loads. Both would be public, and only `Forecaster` uses them. |
| **First move the logic to the state that it reads, and then the files** | Chosen. |

Three small classes came of it. `Sentinels` prices the reads that look for a storm, `NearbyMoves` applies moves to a forecast, and `StoredModels` is all that `Neighbours` knows of the rows.

| Package | Classes | Public | Uses |
|---|--:|--:|---|
| `core.forecast.model` | 25 | 17 | Neither of the others |
| `core.forecast.neighbours` | 26 | 8 | `model` |
| `core.forecast` | 27 | 2 | Both |

A small program on the compiler's tree listed each use across the planned borders, and only those members became public. Tests get a few more through `ModelInternals` and `NeighbourInternals`.

**What it cost.** Eight classes were public, and now 27 are. Most of `model` is a vocabulary that the others share, and some fields of `Track` and `Curve` are open.
`ArchitectureTest` keeps all code outside the forecasts to the eight that it had.

## Cycles

A class on a cycle can be understood only together with all the others there. We had expected the large cycles to be real tangles. Half of them hung on one or two static helpers that lived in the class at the top, such as `Balancer.isSettled`.
They were found by taking out each dependency in turn, and ranking those by how far the cycle shrank for each member used.

| Package | Largest cycle before | After | What moved |
|---|--:|--:|---|
| `index.shard` | 34 | 34 | |
| `cluster.replica` | 33 | 33 | |
| `index.search` | 31 | 20 | Finding a query's shards, to `QueryShards`. The size of a part's wanted reads, to `ShardPart`. |
| `index.placement` | 20 | 5 | Two comparisons, to `Members` |
| `core.forecast` and its parts | 19 | 8 | The split, and `Doubt` |
| `server.http` | 16 | 16 | |
| `core.search` | 12 | At most 3 | `Odds`, and four rules to `QueryRules` |
| `index.directory` | 12 | At most 3 | The hash of an id, to `Partitions`, and one factory |
| `transfer` | 11 | 6 | One test of columns |

These count compiled dependencies, so a constant that the compiler has copied is none. `jdeps` counts those too, and gave 38 for the forecasts.

**The two largest are real.** In `index.shard`, the rules take a `ShardState`, and its own columns call the rules back. In `cluster.replica`, a `Replica` and its parts call each other.
The best single cut took two classes off the first and four off the second, and nine cuts left 24 and 20. They need new owners of state, which is no work for the last hours before a release.

`ArchitectureTest` now states the largest cycle of each package, and allows three classes where it states none. It does not see a second cycle grow that stays below the first.

It also allows no cycle between packages. The old test looked only at modules and at the first level of `index`, and so had missed three: in `cluster`, in `server` and in the lab.
Moving six classes ended them. `index.shard` and `index.shard.old` still count as one, for [the reason given before](old-rules-behind-one-door.md).

## What was needless

We listed every class, method, field and constant that no compiled product code uses, and every protobuf field that is never read or never written.
We had expected much from the retired arms and rival histories. There was little: the class `NarrowList` with its test, and ten members.

- What is left of arms applies old log entries, reads old backups, or keeps a 0.4.0 replica from trusting silence.
- `Rivals` and `Histories` are still needed, since a folder of 0.4.0 can hold a second history.
- The protobuf fields that are only read or only written belong to old entries or to 0.4.0. The exception is `SensorDetail.next_read_in_ms`, which stays because formats are frozen.
- The one switch that is off is the Java client's gzip, which is an option for users. Every metric that the manual names is still in the code.
- About twenty constructors and methods of the product are called only by tests. They are shorthands or ways to look inside, and stay.

A search for repeated lines since 3c08a826 gave 226 pairs. Those in the product were lists of fields, options and record components, and no logic.

`Diagnosis` had grown to 743 lines with two jobs. It keeps what the reports show, which a recovery goes by, and `StatusCheck` has the sentences of the status.

### The guard for torn rounds

A query with metadata from before a merge asks the merged shard twice, once for each half. If the two parts showed different changes, `Round.isTorn` had the round taken again.
Its comment said that a shard names no mover for a move within itself, and no test staged it. [The check of merges](checking-merges.md) suspected that it was redundant.

The comment was wrong. A sensor's home is its kind and cell, so the directory freezes it for any move to another cell. The shard then names its arrival, and after a merge its departure too.
Since that check, an arrival counts as shown only in the part that has its cell. So two parts of one shard tell the coordinator just what two shards would. The evidence:

- `QuickMovesTest` now makes both parts by hand, with a move between them in each direction and each order. A sensor in neither part is in doubt, and one in both is named as a repeat.
- With the guard off, 30 seeds of `MergesUnderFaultsTest` had 404 torn rounds. Every complete listing and count had each sensor once.

That test makes no `top` search and no watch. `top` uses the same `MoveWatch`, and a watch fetches its whole box when its parts do not match its shards. The guard is gone, so such a round is now taken again only if a sensor did move.

## The scripts of bugs

`lab/bugs` had 300 scripts. The suite runs only those of open bugs, all of them took an hour, and each change to a command meant mending some. 210 were deleted, and 61 of those were later [put back](deleted-scripts.md#put-back). [A list](deleted-scripts.md) gives each other one's test.

A script went only if a test method exists today for its bug, and is no expected failure. For most, the bug's page names the test, and we compared the script's claim with the test's name.
We read the bodies of ten tests that stand for several scripts or whose names say little. We did not put the bugs back to see the tests fail. A few of the tests are no simulations: they start a server or a client in the test's own process.

Of the 90 that stayed at first, 76 show an open bug or need something real: a socket, a signal, a heap, a full disk, a broker, a proxy, GDAL or an old release. For the other 14 we found no test that surely covers the bug:

`feed_stays_silent_after_restore`, `gateway_list_wedges_cluster`, `gbfs_station_not_registered_again`, `one_slewing_gateway_undates_shard`, `outvoted_gateway_undates_after_power_cut`, `plain_recover_forces_sound_groups`, `reopening_revives_old_count_after_restore`, `replaced_token_resumes_gateways`, `restore_after_recovery_replaces_models`, `restore_loses_rows_of_replaced_kind`, `restore_takes_reads_of_http_device`, `sibling_ignores_fault_with_age`, `sibling_stays_out_after_fault_ends`, `unchanged_key_said_to_have_ended`.

## Expected failures, and tests that assert nothing

We ran all 49 expected failures, and read each one's message and the line at which it failed. None was stale, and each failed at the assertion that shows its bug.

Six tests of forecasts accepted an error of any size, so a forecast could have got far worse unnoticed. They now expect about the size that they have today. One of them, in `RetractionTest`, also accepted the failure of its own set-up.
That test misses its bound by only 0.00001, so the next change to the forecasts may pass it without a fix. The first town that fails `RisingRiversTest` is 0.066 off, where its annotation said "just over 0.03".

A search of about 3,200 Java test methods found nine with no assertion of their own. Each waits for something that throws or times out if it never comes, or has its server's log checked afterwards.
No test is disabled. Four large model checks run only with `-Dmodel.large=true`, and four assumptions skip cases that do not apply.
