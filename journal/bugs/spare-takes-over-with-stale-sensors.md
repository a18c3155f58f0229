# A spare took over with the sensors of an earlier backup

**Found by** an independent check of the operator's tools, on real servers.

**How it showed.** A spare tested Monday's backup, and took over with Friday's, as the manual said. It exited with 0, and every sensor kept Monday's budget, pause and place. One that had been removed was still there.

**Cause.** A restore replaces no sensor, even one of which the cluster knows only what an earlier backup said.

| Option | Verdict |
|---|---|
| Replace the sensors that no write here has touched, and remove those that the later backup lacks | A restore would then delete data, on the strength of one mark. Gateways, kinds and settings would need the same. A new spare takes a minute. |
| Compare every sensor with the file, and refuse if any differs | It needs no stored field. But it cannot tell a stale sensor from one that was changed here, and it reads the whole cluster first. |
| Refuse any second file | The rescue's runbook restores two, and a spare that has tested Friday's backup may safely take over with Monday's. |
| Keep a list of the backups that were loaded, and refuse one that is later than those | Chosen. |

**Fix.** From cluster version 11 the metadata has `LoadedBackups`. A backup states its cluster's epoch and last ticket, which order two files with no clock. A rescue states those of the folders, so the rescue of a long-stopped folder counts as old.
A spare is refused unless the other files are known to be later. A cluster that has taken over has writes to lose, so it is refused only if they are known to be earlier. The check comes before any change. A plain restore that tests a second backup goes on, and says why it tests little.

Reading the code showed a related mistake. A sensor that was imported with fields left out took them from every later restore, so an older backup could pause a sensor again, or bring back a lifted limit. The first backup that has the sensor now settles those fields.

**Tests.** `TakeOverTest.aSpareThatHoldsAnEarlierBackupRefusesToTakeOver`, `LoadedBackupsTest` and `RegisteredBeforeRestoreTest.anOlderBackupFillsInNothingThatALaterOneHadAtItsDefault`.

**Cost.** A spare that tested a backup before its upgrade was finalized must be created anew, even to take over with that same file.

**Left.** A cluster that has taken over is not refused a second file whose order is unknown: one from before 0.6.0, or within the same range of tickets.
