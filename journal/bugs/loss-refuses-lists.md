# `sensors silent` and `sensors stuck` failed while sensors were missing

**Found by** an independent check of the fixes, with `adb4a9b2:lab/bugs/operating/loss_refuses_silent_and_stuck.py`.

**How it showed.** After a recovery that lost one shard, both commands listed nothing and exited with 1.

**Cause.** They read their pages as a backup does, which must refuse an incomplete listing.

**Fix.** They list what there is, and warn that it may be incomplete.

**Test.** `ListsDuringRestoreTest`.
