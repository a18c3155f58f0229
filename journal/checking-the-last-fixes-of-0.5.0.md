# Checking the last fixes of 0.5.0

Most of the new bugs before this release were made by fixes. So an independent check tried to break the last ones, and read the tests that had replaced others.
It found four faults that those changes had made, and all four are fixed. A fifth is older, and is open.

| Change | Verdict |
|---|---|
| 57b4d21c: a deleted gateway that is added again spends no budget | **Broke the third promise:** 33 contacts in an hour. Taken back. |
| 94fcf62e: notice a flood sooner | **Refused herds** that were answered before. Fixed. |
| 6bc3d2d6: skip optional waits | **Gave a false reason.** Fixed. |
| 6133e283: rank a sensor in doubt by its unapplied value | **Was sure of values that are never taken.** Fixed. No label or promise was broken. |
| 85f805ff: pushes with spans | Sound, and replicas agree. **One wrong label is left.** |
| 8ffda7f7: count a merge's sensors once | No fault by reading. Its test fails without it. |
| 5ef35de4: a flood's sockets get their share | No fault by reading. It acts only after 64 refusals in one look, and work still gets a turn every 2 ms. |

## A gateway that is added again

The fix argued that each sensor which left the gateway had lost its ledger. But a ledger refills, and the sensor can come back. [The bug's page](bugs/readded-gateway-spends-all-budgets.md) has the steps.
A cure for both needs a stored field, so we took the fix back, and the delay of 260 s is a known issue again.

## Herds

A line was measured by its open jobs, so that a full pool of connections would not look as if it were shrinking. But a search with `confidence=1` stays open while it waits for sensors.
A herd of those looked level while its queue emptied at full speed. In `FairQueueTest`'s model, each search takes 0.2 ms, beside 200 a second from the same app:

| Herd | Refused before 94fcf62e | With it | Now |
|--:|--:|--:|--:|
| 3,000 | 0 | 528 | 0 |
| 5,000 | 0 | 2,484 | 0 |
| 10,000 | 0 | 7,374 | 0 |

The early verdict now also needs the waiting steps to stay level. A full pool keeps them so, and the model's floods are refused within the same limits.
The real floods of [hidden-queues](hidden-queues.md) were not measured again. From 2.5 s on, only open jobs count, so such a herd with more work than that still loses its end.

## Skipped waits

The manual said that such a row has the reason `not-waited`. It had `not-worth-a-read` whenever the sensor had a usable forecast, though the planner had not been asked, and a calm server would have read it.
The first test used a sensor that had never been read, and looked at no reason.

`confidence=1` and `max_age_s` still wait, and each now has a test. The manual of 0.4.0 gives `wait_ms` only as an upper bound, so its programs keep working.
Only an unchecked row shows that a wait was skipped. The planner still records such a search as one that may wait, and we did not measure what that costs.

## Unapplied values

`UnappliedPushesTest` asks a follower before, during and after 17 kinds of push: as a listing, with own bounds, for two later times, and as a tile. The answer in between may be no surer than both others.
The row was always unchecked and showed no reading. But eight cases had a chance of 0.99, on which a count, a tile or a ranking of groups would rest:

| The unapplied push says "match", but | Chance once applied |
|---|---|
| It is late by a second, or is a second value for one time | 0.0004 |
| It is from before a closure | 0 |
| It has another gateway's key, and is refused | 0.0004 |
| It is dated in the future, and is refused | None |
| It follows a newer push in its batch, which is no match | 0.0002 |
| It is a neighbour's, and the two ids have one hash code | 0.0004 |
| It was taken yesterday | 0.80 |

[The rules](bugs/top-skips-a-new-match.md) now cover these. Huge values, fractions, closures and unknown values were right already. A push that only a cut-off leader had logged showed nowhere.

By reading, three cases are left. A chance may rest on a reading that a follower holds and that is never committed, which is by design. A push is compared with the shown reading, and not with one that waits for its number. Two ids with one hash code at the very same place still share their values.

## Pushes with spans

`SpanOrdersTest` tries all 22,296 sequences of four pushes from eight times and two values, beside a plain model of which may be the latest.

- 194 give a sure label against such a push. Each has [a span inside another](bugs/span-ends-doubt-too-soon.md), beside an exact push. Another 1,737 leave a doubt that the model does not need.
- A replica that was rebuilt from its snapshot after every push had the same rows in all of them. The suite keeps that check for sequences of three.
- Three simulated servers agree with a lone shard through crashes, splits and attempts to merge. At version 9 they ignore `taken_until`, and `ReleasedLogTest` still passes through 0.4.0's very states.

## Real servers

One run of three servers on a busy machine, at 0aaced61:

| What | Result |
|---|---|
| 15 lone searches, and 15 bursts of 100 | None was refused, and none skipped its wait |
| Four pushes for each of 60 docks, with no span inside another, and a server killed before each | The servers agreed, and no label was wrong |
| 9,501 searches and a watch, beside late pushes of a match and 30 pauses | 95 rows were in doubt. None was likely, no `seq` fell, and the watch showed no match. |

Six seeds of the burn passed on that commit. No herd of thousands was run on real servers, and no sensor was moved beside these pushes.

## The tests that left with arms

Each was compared with 3c08a826, case by case, for all that needs no arms.

| Old test | Today | A planted bug that it catches |
|---|---|---|
| `OldDemandTest` | Stricter: the demand must be exactly 0 | Tiny stakes never fade |
| `SharedEndpointTest` | As strict | Message ids come round at once, under one token |
| `ObserveTest` | `CoapLinkTest` has its cases for plain reads, `DeviceRadioTest` the error code, and `FieldGatewayTest` the changed list | One token for all; any acknowledgement is taken; an empty one ends the read |
| `GatewayWriteTest` | **It passed by the simulation's credentials alone.** `ReturningClusterTest` now has the case with one set of credentials. | A gateway serves any cluster. Only the new case fails. |
| `LoweredBudgetTest`, `GatewayChangeBudgetTest` | As strict, in `ChangedBudgetTest` | None was planted for the cases that replaced these |
| `LoweredBudgetOnALossyRadioTest` | The restores were as strict. **It lacked the gateway that is cut off, and moved only two budgets to another shard.** Both are added, for all 30 budgets. | A restore spends nothing; every budget is charged as 30 |
| `RestoredNumbersTest` | **It had no successor.** It is back, with reads and pushes. | A restored reading takes the number 1 |

The other deleted files were judged by their cases' names, except for two that were read. `RecoveryTokenTest` was of a recovery from a minority, which is refused now, and `RestoreBeforeFinalizingTest` of version 8.
The rest are of arms, or have moved. `RandomLogsTest` now accepts a refusal where the import asks the operator, which is looser on purpose.

The tests that were changed beside these fixes, the burn's and the tidied structure's, lost no assertion.
This check changed two: `TouchedPlacesTest` dates its pushes, since an undated one is now late, and the test of 57b4d21c is an expected failure.
