# A recovery on the old servers wiped the real cluster

**Found by** an independent check of recovery.

**How it showed.** Two servers that had been written off and removed started while the real cluster was out of reach. `status` advised a recovery there. Afterwards the real cluster set its data aside. `lab/bugs/recovery/advised_recovery_wipes_real_cluster.py` shows it.

**Cause.** The epoch comes from the wall clock, and any higher epoch wrote a server off.

**Fix.** Two recoveries that did not know of each other are rivals, and neither discards anything. `status` now says when its advice does not apply. See [naming histories](../naming-histories.md).

**Test.** `RivalHistoriesTest.shouldKeepItsDataWhenTheServersThatItWroteOffAreRecoveredToo`
