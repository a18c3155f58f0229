# Old pushes won if sensors were imported before the restore

**How it showed.** An independent check of the operator's tools found it on real servers, with `lab/bugs/operating/old_pushes_win_after_import_and_restore.py`.
A repeat of an old request made a broken dock a match, and gave a working one probability 0.

**Cause.** A sensor that is already registered got only a model upload. That held no "out of service", and no date if the sensor was out of service.

**Fix.** The upload carries the backup's `order`, which the shard takes if it is the later.

**Test.** `PushesAcrossLivesTest.shouldKeepTheOrderOfASensorThatWasImportedBeforeTheRestore`.
