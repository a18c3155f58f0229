# Checking the structure of 0.5.0

An independent check of [the tidying](structure-before-0.5.0.md), and of the fixes and checks that [the check before it](checking-the-last-fixes-of-0.5.0.md) and others had changed with no second reader.

## The guard for torn rounds stays deleted

We looked for a complete answer that lacks a sensor, repeats one or skips a nearer one, and found none.

| Doubt | Why it is none |
|---|---|
| A shard names a move's departure only if it has grown. After a merge and a split, the child is asked twice, and has never grown. | The test is on `range_version`, which a child inherits. |
| `top` and `any` ask the home shard first, and narrow the area for the rest. | Those are two rounds, so the guard never compared them. `MoveWatch` does. |
| A search by id has no `MoveWatch`. | It looks up again each id that it did not find, and keeps one row for each id. |
| Later pages | They are pinned, and the guard ignored pinned parts. |
| Groups, tiles and a watch's whole scope | They use `ScopeSnapshot`, as listings and counts do. |
| A watch's changes | It fetches its whole scope if any part came from another group than it asked. |

`MergesUnderFaultsTest` now also asks for `top`, `any`, groups, ids and tiles, while shards merge and split under faults. Each sensor moves on a ring of its own around the centre, so the right order is always known.
Seeds 0 to 9 pass. With `MoveWatch` switched off, both seeds that we tried fail.

Those sensors have no readings, so `top` never narrows its area there. That, and watches, were only read.

## Two faults with unapplied pushes

bf52c29e gives a sensor 0.99 only for an unapplied value that will be taken. Two new cases of `UnappliedPushesTest` failed, both with an `as_of`:

| The unapplied push | Before it | Meanwhile | After it |
|---|--:|--:|--:|
| Is a match, and a second earlier than the reading | 0.0003 | **0.99** | 0.0004 |
| Reopens a closed dock, with a count from before the closure | 0 | **0** | 0.999 |

The first was taken for a correction, though it is never applied. The second was taken for outdated, so `top` could skip a match that the leader had shown. Bike-share feeds send such reopenings.

Only `Restatements` knows whether such a push counts, and it needs state that a query's thread cannot read. So a match with an `as_of` that is no later than what is known now gives at least 0.51.
That keeps its place in `top`, and makes nothing sure. The price is that a ranking of groups can pass over a true correction until it is applied.

## Read, and found sound

- **A skipped wait says `not-waited`** (cc570311). The thread's scope is set anew for each part.
- **A draining herd is not refused** (702bec81). The excuse ends 2.5 s into a spell, so at worst a flood is noticed as late as it was before 94fcf62e.
- **A gateway that is added again spends the budgets** (28db01d9). `GatewayWriter` is as it was before 57b4d21c.
- **The tests that came with these,** and the burn's checks (8d980c0e, 3bb60da2), are as strict or stricter. So are 74c25bd7, 3a5c683b and a0ca33f8.

Three changes loosened checks that were themselves new that day:

- c4ae9f50 ignores `model_outdated` across an upgrade, since a look-up also sets it while a sensor follows its neighbours. The copies must still agree on it, but an upgrade that lost it on every copy would pass. The same commit stopped ignoring two other fields.
- d494ee7e moved the comparison of copies to just after the upgrade. That closed one hole, but left the new release's own writes and split without one.
- fe70aded compares sensors that are only looked at with twins, within four standard deviations. Its bound near zero was wrong, but a few reads that looking caused would now pass.

## The deleted scripts

We drew 15 of [the 210](deleted-scripts.md) with a seed, 12 of them from those whose names suggest lost data or a wrong answer. We read each script beside its test, and put no bug back.
Twelve are covered. Three were not:

| Script | What its test lacked | Now |
|---|---|---|
| `as_of_far_ahead_loses_correction` | The bug was to acknowledge a line and drop it. The test checked only that nothing was saved. | It checks the refusal. |
| `restored_sensor_takes_other_kinds_push` | It had the move, and not the change of kind. | It has both. |
| `bridge_drops_undated_after_dated` | The bug was a missing call in `MqttBridge`, and the test makes that call itself. The script needs a broker. | The script is back. We did not run it. |

Both stricter tests pass. At this rate, about 40 of the other 195 have a test that covers less than its script did. So read the script before trusting a row of that list.

## Two known issues were understated

`RisingRiversTest` fails with a town that is 0.066 off, where the page gave only the usual 0.04. `SavingTest` fails with false matches 13% over their limit among the least-asked docks, where the page gave 2%. Both lines now say so.
