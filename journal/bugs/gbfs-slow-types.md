# One slow file of a feed delayed every count by a minute

**How it showed.** An independent check against the specifications let `vehicle_types` hang. Counts came every 30 s, and each was 30 s old.

**Cause.** The file was fetched between fetching and saving the counts, and the pause after a failure had already passed by the end of the timeout.

**Fix.** The fetch has a thread of its own. The counts wait 3 s for it, and the pause begins when its failure is seen.

**Test.** `CounterTest.aFetchThatHangsHoldsUpNoCountAndIsNotBegunAgain`.
