# A restore changed the unit of a kind that was in use

**How it showed.** An independent check found it on a real server with five river gauges in metres, by restoring the backup of a cluster that had them in millimetres. The kind became millimetres without a word, and 0.5 m was a predicted match for 2 m or more, in 2 runs of 2.

**Cause.** A built-in kind that had never been changed gave way to the backup's, and only another family made the command ask whether it was in use.

**Fix.** Only another `max_age_s` is taken without that. For any other difference the kind must have no sensors and no model. Otherwise it stays, and the backup's readings in another unit [are left out](restore-keeps-other-unit.md). The command names the kinds that it took.

**What failed first.** Nothing.

**Test.** `BackupFilesTest.aBuiltInKindThatIsInUseKeepsItsUnitAndRange` fails without the fix.

The check's script passed when run again.

A kind that is taken is now deleted and put again, which also cured another check's find. Sensors had been placed before the shard knew of a widened range, and lost their readings in 6 restores of 9. With this fix that script kept all 40 readings in 12 of 12. That has no test of its own.

**Checked.** An independent check reran the script that showed it, on a real server, and the kind kept its unit. A gauge that was registered between the restore's removal of an unused kind and its put was refused. A restore that was killed there, and then abandoned, left the built-in kind deleted until it was run again.

**Cost.** Whoever imports sensors before a restore must also change their built-in kinds by hand. The command names those that it kept.
A restore that is killed in between can [leave that empty kind deleted](abandoned-restore-loses-empty-kind.md).
