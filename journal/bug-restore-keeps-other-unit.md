# A restore put readings of one unit into a kind with another

**How it showed.** A tester found it on a real server, in an attempt to break [restore-stops-at-changed-kind](bug-restore-stops-at-changed-kind.md). A kind in F was deleted and put again in C. Its sensors came back with the reading 68, as predicted matches.

**Cause.** Only families were compared.

**Fix.** `restore` leaves out the sensors' models and readings of a kind whose unit here is not the backup's, and names it. The kind's shared model is restored as before.

**Test.** `BackupFilesTest.readingsInAnotherUnitAreLeftOut` fails without the fix.

**Checked.** Not yet.

**Cost.** A unit that was only renamed counts too. Putting the old name back and restoring again brings the models of the sensors that have not been read meanwhile.
