# A sensor that moved as a restore spent the budgets kept its own

**How it showed.** An independent check read it from the code, and the simulation showed it. Sensors were given another kind while a restore counted every budget as spent, and some still had reads left afterwards.

**Cause.** Such a sensor gave up its ledger before its old shard had spent the budgets, and reached the new one after that had.

**Fix.** A shard counts a sensor as spent if it arrives with numbers below the shard's floor. A field in the registration asks for that, so older logs apply as they did.

**Test.** `RestoreTest.shouldSpendTheBudgetsOfSensorsThatMoveMeanwhile` fails without the fix.

**Checked.** On three real servers, an independent check changed the kinds of 640 sensors without a pause, in 1,956 loads, while the cluster's own backup was restored. Each had 3 reads left before, and none had any afterwards. That was one run, and the script was not run without the fix.

**Cost.** A sensor that moves from a shard which a recovery left alone, into one that it forced, counts as spent once.
