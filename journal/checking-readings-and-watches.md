# An independent check of watches, unusable readings and confirmed turns

It tried to break three changes: [watches that replay readings](watching-every-reading.md), [readings that give no value](unusable-readings.md), and the rule that three sensors nearby must confirm a turn.

## What broke

No seed of the burn had both pushes and watches, so the millions from 17,000,000 and 27,000,000 now do. Sixteen gauges also upload up to four lines at once while their shards split (`BriefChanges`).
Four of the first twelve seeds failed. No seed broke one of the five promises.

| Bug | How it showed | Fix |
|---|---|---|
| A closure or a fault was skipped in silence whenever a trail was partial. | The four seeds, and `aClosureJustBeforeASplitIsShownOrSaidToBeSkipped` | One that follows a new number is shown. One that cannot be placed gives `skipped`. |
| Nothing showed one that a replica had never applied. | By reading, and then `entriesThatCameInASnapshotMayHaveHeldAnything` | Entries that came in a snapshot give `skipped`. |
| A watch with `in_s` alerted on every calm upload. Each replaced reading was `unchecked`, and so a candidate. Release 0.4.0 sent no such rows. | By reading, and then `aWatchOfALaterTimeIsShownOnlyTheReadingsThatCrossed` | Such a row is sent only if the sensor's label does not already say its side. |
| The heap guard left out the kept readings, up to 2 MB for each replica. A quiet shard never dropped them. | Known. `shouldCountTheReadingsThatAreKeptForWatches` | They are counted, and housekeeping drops them. |

A trail is partial more often than its design assumed: also whenever a follower has any sensor's reading in doubt.

### A split

A closure takes no number, so "20, closed, 20" looks like one new reading. Only the first option below was built.

| Option | Verdict |
|---|---|
| **In a shard's first trail, a new number is a gap unless some trail has the state that the watch was sent.** The parent now sends that state for the sensors that it has given away. | Chosen. It stores nothing. |
| Say `skipped` at every split | Exact and simplest, but every split would alarm all of a shard's watches. |
| Ask the parent once more after a split | A parent that is down would blind a watch that no longer needs it. |
| A replicated count of each sensor's changes | Exact, but snapshots, moves and backups would each need the field. |

**Cost.** A watch that lies wholly in the new half can get a needless `skipped`, if one of its sensors gave a reading in the half second before the split. While servers push heavily, the heap guard refuses new sensors a little sooner.

**Left.** Both were found by reading, and have no test. A change without a number just before a split is still skipped in silence if no new reading has followed it. So is what a sensor said just before its move or removal.

## What held

| Trial | Result |
|---|---|
| The new burn, after the fixes | 29 different seeds on one to nine servers passed, the four among them. |
| Three real servers, 2,059 uploads of a peak and its fall, with splits, three pauses and three kills. Watches by plain HTTP on each server, the command and the JavaScript client. | No `seq` fell, and no peak came twice. The clients missed 15 and 16 peaks, each within 9 s of a status that was not complete. One stream said `skipped`, twice. It held before the fixes too. |
| 400 docks on real servers, each with random lines: values, closures, reopenings, nulls, impossible counts, the year 9999, and an `as_of` that is early or far ahead. One round each on 0.4.0, mixed, unfinalized and finalized. | The three servers agreed on every dock in every round, and a restart changed none. Finalizing took the probability from four closures. |
| Their backup, restored | No dock differed. In 0.4.0 six did; the three that were looked at had a count over the capacity, which it forgets. |
| One good line after all that | All 400 had a probability again, on the right side. |
| A junk line from another gateway's key, and one for a sensor that is registered as out of service | Neither changes the label (`PushedReadingsTest`). |

One junk line does end a pushed closure, and leaves a sensor that pushes only on change unchecked until its next value. A repeat of its last push does not end that. Both are as designed.

### Neighbours

1,280 seeded stories were played against the forecaster alone. They had four kinds, two towns 15 to 150 km apart, and up to two earlier floods. Restores were not tried.

| Stories | 0.4.0 | With the rule |
|---|---|---|
| 960 in which only the other town turns, up to three sensors go wild, or a sensor denies its town's turn: some sensor is sure against its own reading | 338 | 0 |
| 320 in which three or ten of a town's sensors truly turn: all the rest are sure of it | 207 | 205 |
| The same 320: one of the rest is still sure of its old level | 8 | 9 |

One story had an old bug. After an earlier flood, ten air monitors went from 25 to 65, and a neighbour was sure at 0.987 of a level over 100, with an `expected` of 7,266. [That has been fixed](bugs/undone-storm-garbles-the-next.md).

## The changed tests

| Test | Verdict |
|---|---|
| `mended_small_errors_verify_against_push.py`, and the former expected failures of `MoveUnderSmallErrorTest` and `MendedSmallErrorsTest` | Looser, with cause: no rule can take that push. A silent loss still fails, the refusal must name the move, and the next push must be taken. The script's control is unchanged. |
| `former_place_matches_after_restore.py` | Was looser without cause, since it took any refusal. It now takes only one that names the move. |
| `GatewayAsWitnessTest`, a stored sample 120 s after a push | Was looser, since the case was dropped. It is back, and demands the dispute. |
| `PushesTest.opened` and `OneDock` under version 10 | As strict for today's rules, and looser for version 9's, which now rest on `ReleasedLogTest` and a few cases. |
| Five tests that expect a push from before a move to be refused | Stricter |
| `RestatementOrdersTest`, `SilenceAfterOutOfServiceTest`, `StoredOutOfServiceTest` | As strict |
| Expected failures that became plain tests, in `StaleCopyTest`, `GatewayAsWitnessTest`, `RestatementOrdersTest`, `SpikeAfterAFloodTest`, `PushingFleetsTest` and `PatrolTest` | As strict, or stricter |
| `RestoreInAStormTest`, on six seeds | Stricter |
| The control of `PushingFleetsTest`, from 0.5 to 0.25 | Looser than it needs to be, since it measures 0.45. The limit on the product is unchanged. |

`DifferingReplicasTest` failed on the new rule for capacities. Its faked old snapshot kept the version of today's rules, which no real one has. The fake now lacks it, and the assertion is unchanged.

The new tests were also run with their fixes taken out: the replay, its bar on late joiners, unusable pushes and reads, disputed closures, `as_of` in backups, the refusal after a move, both disputes by the gateways' time, and the stale copy in a `top`. Each had tests that failed.
