# Readings that give no value

## The problem

Release 0.4.0 treated whatever it could not use as silence. Independent checks on real servers found five wrong answers that came from that.

| What the source said | What 0.4.0 answered |
|---|---|
| A fault code, a count that is no number, or a time in the future | The value before it, as surely as ever |
| A reopening with a refused count, which overtook its closure | Rejected |
| A reopening with no value, and after a restore its closure | Rejected. The backup kept `as_of` only beside a reading. |
| 40 bikes at 10 docks | Rejected, on the earlier count of 1 |
| "Out of service" during a read that found 12 | Unchecked, but with a probability of 0 |

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Mark the known value as disputed, and store no time | A delayed value from before the fault would then be sure again. The result would depend on the order of arrival. |
| A second stored time for each sensor, "unusable since" | It would keep a delayed value as the shown reading. But snapshots, moves, tombstones, backups and every step of a clock would each need a rule for it. |
| **An observation like any other, which differs from every value** | Chosen. `ReadingOrder` already orders and stores those, so no format changes. |

## The rule

From cluster version 10, `UnusableReadings` admits such a line, answer or report, and marks the result as disputed. It counts as 1 ms before its stated time, so that the same line with a mended value replaces it in either order.
A line from the future has no usable time. It only disputes what is known, and only if it differs, so a device whose clock is fast is not blinded while it repeats itself. A line of over a year ago claims to be old, and changes nothing.

A line with an `as_of` stores that whatever became of its value. The old objection was that this would hide a correction of the last value, which had to go on ageing. That value is now in doubt, so there is nothing to hide.

**Backups.** A sensor whose only line was a reopening now has an `order` with just its `as_of`. Release 0.4.0 refuses an order that has no time, so this one carries an empty time for an "out of service", which 0.4.0 ignores for a sensor in service. That spared a check of the cluster's version in the backup.

**Capacity.** A line with an `as_of` is not bounded by the capacity, if it also says that its station is in service ([why that too](checking-the-connectors-and-files.md)). We weighed two other rules. Dropping the bound everywhere would let a dock of 20 verify a stray 254. Registering a feed's stations with no capacity would take it from forecasts and from users, and a gateway with only a key cannot change a registration.
The trap was that every rebuild of a shard forgot readings over the capacity. Had it gone by the stored `as_of`, which a clock's step can reset, a restarted replica would have differed from the others, [as happened once before](bugs/lowered-capacity.md). So a rebuild now judges by the kind alone, and only an entry that places the sensor judges by its capacity.

## What failed

Two refused lines with one time were each taken as the later, which moved the newest's date by 1 ms. The mended value was then dated late, and a contradiction of it went unnoticed. `PushedReadingsTest.eachBadRowIsRefusedAndTheRestAreSaved` caught that.

## Cost

- One fault code leaves a sensor unchecked until its next value. Before, a read of one counted as a first miss, and the forecast went on.
- A value that arrives after a later unusable one is not kept, as behind any later push.
- A flawed line now takes a place in the log, and its reply waits for the shard.
- A feed's absurd count within the kind's range, such as 700 at 10 docks, is believed.

## Tests

`UnusableReadingsTest` has 4,000 seeded stories in random orders, and the old rules beside the new. `StatementsThroughBackupTest` and `ApiTest.aLineThatGivesNoValueLeavesItsSensorUnchecked` have the rest.

## A second value in a time of doubt

The promise check's story of bad lines (P126) failed on this change. Its first line is dated in the future, which now puts the sensor in doubt. Its third gives another value for the time of the sensor's reading, and counted as `unchanged` where it had been refused.
A doubt hid what the newest value was. The sensor still keeps its reading, so the push is now compared with that. Only the reply changes. We first blamed the story, and it is unchanged.
A second reader then found that this refused a late correction too, so a line with an `as_of` is exempt.
