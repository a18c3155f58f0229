# A restore makes a closed dock match, in a cluster that is not finalized yet

**How it showed.** An independent check of the operator's tools restored a backup of this release into a spare that 0.3.0 had created, before `upgrade finalize`. A dock that was out of service, and had been imported there first, became a match at 0.996 (P25). `lab/bugs/recovery/closed_dock_matches_after_restore_before_finalize.py` shows it.

**Cause.** It was a regression from [another fix](reopening-revives-old-count-after-restore.md), which uploads a closed sensor's whole model and trusts the saved order to keep it closed. A shard under the old rules ignores that order.

**Fix.** Until the cluster is finalized, such a sensor gets only its habits again.

**Cost.** None known. The dock is unchecked there, not rejected.

**Test.** `RestoreBeforeFinalizingTest`, which got a predicted match without the fix.
