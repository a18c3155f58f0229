# `restore` did not say that it left out a kind's model

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/recovery/restore_keeps_older_kind_model.py`.

**How it showed.** A spare took over with a later backup, kept the model of an earlier one, and said nothing.

**Cause.** `CatalogRestore` had no line for that case.

**Fix.** It names those kinds. The model stays, since a restore replaces nothing.

**Test.** `LearntKindBackupTest.aRestoreSaysThatItLeftOutAKindsModel`.
