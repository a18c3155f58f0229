# A backup lacked the places of small moves, and the boot that sent an arm

**Found by** `EveryFieldTest`, which had to declare both losses.

**How it showed.** A sensor moved 9 m north and back before a backup, and 9 m south after its restore. A sample from 18 m away still counted.
And an arm whose outcome was never heard came back as one from any boot of its gateway. No cancel can match that, so it cost 5 reads an hour for good.

**Cause.** Both fields were added to the shard after the backup's lines were last changed.

**Fix.** A line has `small_moves.via` and `liabilities.arm_boot`. Shards hold neither before cluster version 9, and older backups restore as before.

**Tests.** `EveryFieldTest`, and `BackupFilesTest` through a real file.
