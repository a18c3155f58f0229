# A survivor's old copy ignored seeds that were added again

**Found by** an independent check of replication.

**How it showed.** A survivor was copied after the lost servers had been removed. New servers took their names. On that copy it later served alone, and its history won. `adb4a9b2:lab/bugs/replication/old_copy_ignores_readded_seeds.py` shows it.

**Cause.** A seed that the folder knew as removed was neither waited for nor believed.

**Fix.** Every seed counts, whatever the folder says of it. The second voter is a fork in the history, and a lone folder that lacks it is set aside. See [naming histories](../naming-histories.md).

**Test.** `RivalHistoriesTest.shouldNotGoOnFromASurvivorsCopyWhoseSeedsWereRemovedAndAddedAgain`
