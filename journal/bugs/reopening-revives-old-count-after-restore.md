# A reopening revived an old count after a restore

**Found by.** An independent check of the operator's tools.

**How it showed.** A closed dock was registered before its restore. A reopening with an outdated count then made it match.

**Cause.** `BackedUp.modelAlone` left a closed sensor only its habits, so the time of its last value was lost.

**Fix.** The whole model is restored if the saved order carries the closure, which keeps the sensor closed.

**Cost.** None known.

**Test.** `lab/bugs/recovery/reopening_revives_old_count_after_restore.py`.
