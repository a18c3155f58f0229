# While sensors were missing, the retry of a saved removal got a 409

**How it showed.** An independent check of the fixes for missing sensors found it (`lab/bugs/operating/repeated_removal_refused_during_loss.py`). No release had it.

**Cause.** Where the directory was forced, a row counts as possibly lost unless it has changed since the recovery. The first version past the recovery's floor counted as unchanged, since the recovery gives it to the rows that it mends. But a survivor's first write gets it too.

**Fix.** That version counts as unsure only with the tombstone that a recovery leaves.

**Test.** `MissingSensorsTest.aRemovalElsewhereCanBeRepeated`.
