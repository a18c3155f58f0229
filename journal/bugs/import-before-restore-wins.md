# An import into a new cluster before its restore took the place of the backup's fields

**Found** as a limit of [the design for missing sensors](../missing-sensors.md).

**How it showed.** A nightly import of ids and places ran between `create` and `restore`. Sensors lost their budgets, devices, pauses and marks for good, and both commands exited with 0.

**Cause.** The import's missing fields got defaults, which a restore could not tell from the operator's choices.

**Fix.** The directory [remembers which fields no write has given](../registered-before-restore.md), and a restore fills those in.

**Test.** `RegisteredBeforeRestoreTest.theFieldsThatWereLeftOutComeFromTheBackup`.
