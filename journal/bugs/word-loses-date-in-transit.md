# A restored sensor's "out of service" was undone by an older sample

**How it showed.** An independent check, on a real server, restored a backup of 3 docks that had said they were out of service. Each then gave a stored sample from before its word, and became a match.
A move of under 10 m into another shard did the same, and so did a forced recovery, a restore into the sensor's own cluster, and the correction of a wrong clock.

**Cause.** Each of those loses the word's date. Without it, the word stood only against a repeat of the last reading.

**Fix.** A word with no date may be of any time until now. So the first stored sample that meets it is passed over, and the word counts as [one of unknown age](marking-undates-out-of-service.md) that has just arrived.
The sensor is unchecked until it gives a fresh reading, or a sample from after that moment. Older log entries apply as before.

Carrying the date would need a field on each of five paths, and would not help older backups or a wrong clock.

**What failed first.** The first attempt passed.

**Test.** In `ServiceOrderTest`, `aWordStandsWhenItsSensorComesFromAnotherShard` (the former expected failure, renamed) and `aWordThatHasLostItsDateStandsUntilASampleIsSurelyLater` fail without the fix. The check's script leaves its 3 restored docks unchecked on a real server.

**Checked.** An independent check had 9 docks on real servers say that they were out of service, and then give an older sample. All 9 were unchecked after a forced recovery, and after a restore of a backup by each of this version, 0816ab54 and 0.1.0. Their return with a later sample was not tried there.

**Cost.** After one of those events, a device that is back in service and gives only stored samples is unchecked for one more sample.
