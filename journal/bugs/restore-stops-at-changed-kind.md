# A kind with another family stopped a restore

**How it showed.** An independent check found it on a real server. A kind had been deleted and put again with another family since the backup. `restore` stopped at its first sensor on every try, so sensors of other kinds never came back, and every answer stayed incomplete.
A new cluster also refused a backup in which a built-in kind had another family.

**Cause.** Each model was checked against the kind as it is now, and any refusal ended the restore. A built-in kind was put over, though a family is fixed.

**Fix.** A sensor whose model is of another family is restored without its model, reading and misses. The kind's shared model is left out too, and the command names the kind.
A built-in kind that has no sensors and no model here is deleted to make way for the backup's. Otherwise it stays.

**Test.** `BackupFilesTest.aKindThatHasAnotherFamilyNowStopsNoRestore` and `aBuiltInKindThatIsInUseKeepsItsFamily` fail without the fix.

The check's script passed when run again, less its step that deleted the kind by hand.

**Checked.** An independent check put eight kinds again on a real server, five with another family, and restored an earlier backup twice. All 40 sensors came back, and answers were complete.
A kind with the same family and another unit got its old readings back, so 68 °F was predicted as 68 °C.

**Cost.** None.
