# A recovery waited for a split that would never begin

**How it showed.** In seed 30067 of `RandomDisastersTest` a run of `recover` waited two minutes, with the registry closed, and then failed. The next run took a second.

**Cause.** The map's leader had planned a split before the recovery, and its change arrived after the recovery had given up such plans. No split begins during a recovery, and the recovery waits for all to end.

**Fix.** It gives up planned splits each time that it looks.

**Test.** `RecoveryStateTest.shouldNotWaitForASplitThatWasPlannedJustBeforeItBegan`, which fails without the fix.

**Checked.** In half of an independent check's [40 seeds of two recoveries](second-recovery-forgets-loss.md), splits were asked for up to 30 ms before the loss. Every recovery finished at its first run. It did not aim at the late plan itself.

**Cost.** None.
