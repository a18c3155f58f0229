# A restore forgot what arms had left a sensor with

**How it showed.** In three ways, each in a restore into a new cluster:

| Name | Seen | By |
|---|---|---|
| restore-shortens-quiet-hour | A dock was lowered from 30 to 6, and a cancel was lost. The new cluster probed it within the hour, for a seventh contact. | An independent check, on real servers |
| restore-forgets-offender | Four docks that had broken their arms were armed again. | The same |
| | With `reports` switched off as the budget was lowered, the old arm was neither dropped nor paid for: 13 contacts under a budget of 6. | An independent check's lead, shown in the simulation |

The check also read from the code that the reads which are kept back for an abandoned arm came back.

**Cause.** A backup had nothing of a ledger or an arm, and what a restore assumes had ceased to be the worst case.

**Fix.** A sensor's state, and so a backup, has `liabilities` where there are any: the greater budget of an arm that it may hold, its abandoned arms, that it is an offender, and a debt beyond the one that is assumed. A restore keeps them.
With such an arm it also waits an hour, since the old cluster may have probed it after the backup.

Assuming the worst of every sensor needs no field, but would leave each one with a budget under 29 unread for an hour, and could say nothing of offenders.

**What is left.** A backup cannot know what happened after it, and one from 0.1.0 has none of this. A sensor that is registered already keeps what this cluster knows of it.

**Test.** Both cases of `LoweredBudgetOnALossyRadioTest.shouldKeepThemThroughARestoreOfAllThatABackupHas`, and `BackupFilesTest.whatArmsHaveLeftASensorWithGoesThroughABackup`, fail if the restore ignores the field.

One of the check's two scripts was run again, for 1,000 s: the four offenders were still named, and got a cancel and no arm.

**Checked.** On a real server, an independent check lowered the budgets of 8 scripted docks, lost the cancels of 4, and had 2 more break their arms. All 10 had their `liabilities` after a restore into a new cluster, and through resuming the gateway, a second restore, a new registration and a restart; `status` still named both offenders.
The 8 kept them through a backup of that backup's cluster too, but lost their debts if they were registered before the restore, as said above. Contacts were not watched for an hour, and abandoned arms were not tried.

**Cost.** A field in a sensor's state. The debt counts from the restore, however old the backup is, and a sensor with such an arm is unread for 61 minutes.

## A sensor that was registered first

It now inherits the backup's liabilities too (`LostLedgers.inherit`): the greater debt, the greater count of abandoned arms, the mark of an offender, and the backup's arm unless the cluster has one on record.
Adding the counts would charge again at each repeat of a restore. `ArmReserveTest.throughARestoreOfASensorThatIsRegisteredAlready` and `aSensorThatIsRegisteredAlreadyTakesABackupsLiabilitiesOnce` hold this.
