# A sensor that was registered before its restore trusted the backup's arm

**Found by** an independent check of restores, with `lab/bugs/budget/registered_sensor_trusts_backups_arm.py`.

**How it showed.** A dock was armed through a second gateway after its backup, and registered without `reports` in a new cluster before the restore. It got 35 contacts in an hour.

**Cause.** [The fix for later gateways](restore-forgets-arm-of-later-gateway.md) covered only the sensors that a restore adds.

**Fix.** The arm that a registered sensor inherits is doubted in the same way (`BackedUp.owedBeyond`).

**Test.** `ArmReserveTest.throughARestoreOfARegisteredSensorFromBeforeItWasArmedElsewhere`.

**Cost.** Such a sensor loses 5 reads an hour, like one that the restore adds. If the same backup is restored again once that arm is off the record, it loses 5 more.

[One rule for unseen arms](../unseen-arms.md) has since replaced this fix. It charges nothing for a repeat, and also covers a sensor that the new cluster has armed, or whose backup shows no arm.
