# A restored sensor's "out of service" is undone by an older sample

**Open.**

**How it showed.** A tester, on a real server, restored a backup of 3 docks that had said they were out of service. Each then gave a stored sample from before its word, and became a match.
A move of under 10 m into another shard does the same, as the test shows. By the code, so can a forced recovery, or a correction of a misdated clock.

**Cause.** Neither a backup nor `Carried` holds the word's date. Without it, the word stands only against a repeat of the last reading.

**What was tried.** The date now [survives edits](bug-marking-undates-out-of-service.md) within a shard. Carrying it further was not tried, for lack of time: it needs a field in `Carried` and one in the backup's format.

**Test.** `ServiceOrderTest.aWordKeepsItsDateWhenItsSensorComesFromAnotherShard` is expected to fail.
