# After a restore, a sample from a former place matches, if the id was registered in the new cluster first (open)

An independent check found it on real processes, and `lab/bugs/operating/former_place_matches_after_restore.py` shows it. The cause comes from reading the code.

**Promises:** P22, P125.

**Steps:** back up. A new dock then pushes 12 bikes, and moves 5 km. Lose the cluster. Register the dock at its new place in a new cluster, and restore. The source repeats the push. Expected: it is dropped, as with --control, which registers the dock after the restore. Got: the dock is a predicted match.

**Cause:** only Handover.afterUnknownLife dates an id by the restore. Restores.distrustAll leaves the stays of registered sensors alone.

**What was tried.** No fix yet. The script is expected to fail.
