# A restore forgot where an arm had come from

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/arm_forgotten_after_restore.py`.

**How it showed.** The gateway got a new certificate for the new cluster. The dock confirmed the cancel of a token that it never had, and had 35 contacts in an hour.

**Cause.** A backup lacked the endpoint, and an unknown one counted as the same.

**Fix.** A backup has `liabilities.arm_endpoint`. A sensor with `reports` and no endpoint on record is taken to hold an arm that is out of reach. See [the design](../proof-that-an-arm-ended.md).

**Test.** `ArmReserveTest.throughARestoreAndANewKey`, `throughARestoreThatKnowsOnlyTheArmsBudget` and `BackupFilesTest.whatArmsHaveLeftASensorWithGoesThroughABackup`. `aRestoreBehindTheSameEndpointKeepsBackOneArmsReport` bounds the cost.
