# A write during a recovery kept a full backup from making the cluster whole

**Found by** `RandomDisastersTest`, once unrelated changes had shifted the timing of one seed. Release 0.5.0 has the same code.

**How it showed.** A recovery lost shards and the directory rows that named their sensors. The backup had every id, but its restore said that sensors may still be missing, and answers stayed incomplete until `restore --abandon`. No data was lost, and no answer was wrong.

**Cause.** Whoever adds a sensor takes the backup's mark out of the metadata. A write to a sensor that the recovery has just found missing counts as an addition. The recovery copied the mark into its record of the loss only in its last step, over a second after it had found those sensors missing.

**Fix.** The recovery uses the mark that the metadata had when it noted the emptied shards, before it changed any row. Whatever it has lost was added before then. The write still takes the mark away, so the backup covers no later loss. Forced metadata still gives no mark.

**What failed.** A write to a closed row takes the mark away before it is told to wait. Checking the row first did not fix the seed.

**Test.** `BackupCoverageTest.shouldMakeAnswersCompleteIfLostSensorsWereWrittenAsTheRecoveryEnded`.

**Cost.** None. No format changes.

**Left.** By the code, a second run that takes over after such a write finds no mark, so the operator still needs `restore --abandon`. No test shows this yet.
