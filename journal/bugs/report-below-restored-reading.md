# An old arm's report cost nothing after a restore

**How it showed.** An independent check read it from the code, and a test showed it: a dock lowered from 30 reads an hour to 6 reported under its old arm after a restore, and could be probed at once.

**Cause.** A restore gives the last reading a higher number. The arm's later reports were below that, and passed for repeats, which are not paid for.

**Fix.** A report that is numbered below the shard's floor is treated like one that cannot be taken, and [those are paid for](lowered-budget.md). Older log entries apply as before.

**What failed first.** The first attempt passed.

**Test.** `ArmBudgetsTest.aReportFromBeforeARestoreIsPaidForIfItsArmIsOverBudget` failed before the fix.

**Checked.** Not yet.

**Cost.** A true repeat of a report from before the restore is paid for again, if its arm is over its budget.
