# Numbers fell when a backup was restored twice

**How it showed.** A restored reading got a number among those of an arm's reports. By the code, a standby that had the same backup before kept its old floor too.

**Cause.** A second restore of one backup raised no floor, and a restored reading took the tombstone's number plus one.

**Fix.** Every restore raises the floor, to no less than the wall clock's microseconds. A restored reading leaves room for an arm's reports.

**Test.** `RestoredNumbersTest`, which fails without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which interrupts and repeats restores of one backup, and watches each sensor's `seq`. None fell. It did not try a standby cluster.

**Cost.** A restore that is run again spends every budget again.
