# A recovery that is run again can lose the backup's mark

**How it showed.** We read it from the code while fixing [a like fault](write-during-recovery-voids-backup.md). It has no test.

**Cause.** A write to a lost sensor during the first run clears the mark, and the second run then finds none. A restore says that sensors may still be missing, and `restore --abandon` ends that.

**What is left.** Checking that a row is open before the mark is cleared should narrow it. We tried that, and did not keep it: a trial with 100 writes a second, which moved a lost shard's sensors to another kind, had not ended its recovery after ten minutes.
We do not know whether that change, the trial or the product was at fault. A recovery that never ends beside such writes would be a bug of its own.
