# One rule for the order of readings

## The problem

A sensor speaks in five ways: it measures for a probe, answers with a stored sample, reports under an arm, pushes, or has a history uploaded. All but the last can also say "out of service".
Release 0.3.0 ordered these by rules for pairs of sources, spread over four classes. Three bugs in them were patched one by one just before the release. Independent checks then showed sixteen more on real servers,
most with no fault at all. The worst made a dock that had just been verified empty a match at 0.998.

They had two causes.

1. **A time that is an interval was stored as a point.** A read is dated by its charge, which is early on purpose, so that its age is never too young. For order, early is the unsafe side: a push from between the charge and the measurement won.
2. **The order lived in the things that it ordered:** the reading's date, the model's last date and the time of an "out of service". A fault code, a smaller capacity, a removal, a clock's step, a recovery and a restore each clear some of these, for good reasons. Each also cleared the order.

## The rule

Each sensor has one more record, `NewestObservation`: the source, the interval and the value of the newest thing that it said. `ReadingOrder.admit` compares every observation with it.

| The observation | Result |
|---|---|
| Follows it in one channel: a later push, a higher report, a later stored sample, or the answer to a probe that was sent after all that is known | It replaces. |
| Is surely later by time | It replaces. |
| Is surely earlier, or may be from before a move | It is dropped. |
| Overlaps, and says the same | The two are merged. |
| Overlaps, and differs | The sensor is unchecked until something is surely later than both. The first to arrive stays the shown reading. |

| Source | Interval |
|---|---|
| Measured for a probe | From the charge until the gateway had the answer. The leader now logs that second time. |
| Stored sample | The same less its age, and up to 10 s later, since a gateway overstates an age that it is unsure of |
| Report | The 10 s of the slowest radio, plus the gateway's doubt, before the gateway heard it |
| Push | Its own time, or its arrival if that is earlier. A time in whole seconds stands for that whole second. |
| History | Its last time |

Only a move or a change of kind clears the record. It travels in snapshots, moves, tombstones and backups. When a clock proves wrong, the record loses its earlier end and keeps the later.

## Options

Only the last was built. The others were ruled out on paper, so they have no measurements.

| Option | Verdict |
|---|---|
| Patch each case | It had been done three times, and there are 15 pairs of sources and seven events. |
| Date a read by its answer | A push from between the measurement and the answer would be dropped, and ages would be too young. |
| Give every read the slowest radio's 10 s | It needs no new field in the log. But a sensor that pushes each minute would dispute a sixth of its reads whenever the value moved. The usual read takes 120 ms. |
| One record for each channel | It is exact in a few more cases, where three observations overlap in a chain. It takes about twice the bytes, and those cases end as unchecked, which is safe. |
| **One record, merged on overlap** | Chosen |

## Wrong guesses

- **Times alone would do.** Leaders' clocks may differ by 2 s, so an answer could seem older than a push that was saved before its probe was sent. The log's order shows better. A push or a history marks the open charge as `raced`, and an answer to an unmarked charge always replaces.
- **A history that ends in a fault code should be taken back,** so that a cleaned history could follow it. The property test failed at once: taking it back also forgot the push beneath it, and an older "out of service" won. It now keeps its place like any other value. Only a history that ends in the future is taken back.
- **Intervals that touch overlap.** An existing test pushes in the very millisecond in which a report was heard. A journey takes some time, so they are in order. Two exact times that are equal are not.
- **The rules could follow each entry's version without being stored.** A state that is rebuilt in the background follows the log without its group, and would have gone on by the old rules. The shard stores that it has reached version 9.

## Old data

`PointReadings` and `PointOrder` are the rules of 0.3.0, moved and otherwise unchanged, for entries from before cluster version 9. `ReleasedLogTest` replays 4,000 random commands for each family, with pushes, histories and undating,
against the snapshot that 0.3.0's own code made of them. At the first entry of version 9, `InferredOrder` works out each sensor's record from what 0.3.0 stored. It does the same for an older backup.
So the fixes take effect when the upgrade is finalized.

## Tests

`TrueOrderTest` draws 240 true histories of four observations. It delivers each in every order that a network allows, then repeats them all. After each delivery the evidence must be the truly latest, or none.
If the observations are 40 s apart it must be the latest. In half of the histories a restart, a small move, a fault code, a smaller capacity, a removal, a clock's step, a recovery or a restore comes in between.

The burn's check of saved pushes allowed 16 s, ten of them because a report's early date could replace a later push's. It now allows 6 s. It also compares the value that is shown for a push's time, and refuses a verified value that a saved push has contradicted.
While a push waits behind an arm, no row shows its value, so the burn looks that up in the sensor's model.

## Cost

**Memory.** 15 bytes for each copy of a sensor, by the widths of four columns: 1 for the source and flags, 8 for the later end, 2 for the width and 4 for the value. It is 17 in a shard with an interval of over 65 s, and 4 in one whose sensors have said nothing.
The heap guard counts 17, so 472 bytes a sensor where it counted 455. By the encoding, a snapshot's row and a tombstone grow by up to 28 bytes, an answer in the log by 7, and a backup's line by about 50 to 90 characters.

**Unchecked sensors.** A quarter of `day-uplinks` (10,000 sensors, 2 gateways, 15 queries a second, 04:00 to 08:00, seed 12, recorded traces), one replay each:

| | Bays | Docks | Air | Rivers | Contacts a sensor-hour |
|---|--:|--:|--:|--:|--:|
| 0.3.0 | 1.03% | 1.96% | 3.95% | 0.15% | 1.49 |
| This rule | 1.05% | 1.93% | 3.96% | 0.16% | 1.50 |

One run cannot tell these apart. That fits the arithmetic: a push every 900 s falls within a read of 0.2 s once in 4,500 reads.
A sensor that both pushes and reports pays more. A push of another value in the 10 s before a report leaves it unchecked until its next value.

## Limits

- A leader's error is allowed for [as far as the other servers show it](bugs/fast-leader-drops-push.md), or [most gateways](gateways-as-witnesses.md).
- A removed history [still rules out what ends before it](bugs/removed-history-blocks-correction.md).
- A push's time is believed. A device whose clock is wrong can have its push put on the wrong side of a read.
- A cluster whose time was behind, and steps forward, widens the intervals that it gave meanwhile [only if a gateway witnesses the step](bugs/push-after-step-forward.md).
- After a clock's step back, a push from before the step that differs from the reading is disputed, not shown.
