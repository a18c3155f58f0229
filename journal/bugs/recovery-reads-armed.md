# A lost server made armed sensors be read

**How it showed.** With half of the sensors armed, a lost server cost 1.3 times the fault-free contacts, mostly asked for by freshly copied replicas.

**Cause.** `Reliability` learns from each look of an armed sensor: a report is a crossing, and a queue of looks supplies the silences. Arms that came in a snapshot were
never queued, so a new replica saw only their crossings. It stated several times their true risk, and its queries wanted armed bays 30 to 60 times as often as
an old replica's did. A restart, a split or a rebuild does the same.

The first guess was that a new replica overrates demand. Having the leader value those reads gave 1.18 where there was 1.20, and was dropped.

**Fix.** A report or a read teaches only while its arm has a look in the queue.

**Test.** `ArmedOddsTest.armsThatCameInASnapshotDoNotTeachThatEveryLookFindsACrossing` fails without the fix. In a tenth of `loss-half-armed`, bays only and with quick training, the seed
that showed the cause went from 1.20 to 1.01, and two new seeds gave 0.77 and 1.00. The whole scenario was not run again.

**Cost.** A new replica learns of looks only from arms that have spoken since it began.
