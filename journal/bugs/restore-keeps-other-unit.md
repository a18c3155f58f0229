# A restore put readings of one unit into a kind with another

**How it showed.** An independent check found it on a real server, in an attempt to break [restore-stops-at-changed-kind](restore-stops-at-changed-kind.md). A kind in F was deleted and put again in C. Its sensors came back with the reading 68, as predicted matches.

**Cause.** Only families were compared.

**Fix.** `restore` leaves out the sensors' models and readings of a kind whose unit here is not the backup's, and names it. The kind's shared model is restored as before.

**Test.** `BackupFilesTest.readingsInAnotherUnitAreLeftOut` fails without the fix.

**Checked.** On a real server, an independent check restored 9 sensors into kinds that had gone from F to C: all were unchecked, with their registrations intact, and 3 of an unchanged kind kept their readings. With the unit put back, a second restore gave the 6 that were in service their models. A shared model that was trained in m, and restored into a kind in mm with its range scaled to match, gave 25 sensors chances within 0.02 of one trained in mm.

**Cost.** A unit that was only renamed counts too. Putting the old name back and restoring again brings the models of the sensors that have not been read meanwhile.
