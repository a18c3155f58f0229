# A correction was lost after the restore of a backup of 0.3.0

**Found by.** An independent check of the operator's tools.

**How it showed.** Docks that their source had corrected to empty or closed still matched.

**Cause.** Such a backup does not say that a reading was pushed. A repeat of it counted as a push that agrees with a read, and those were never corrected.

**Fix.** A correction of such a push puts the sensor in doubt. By the code, one gap remains: if the source's very first line after the restore is dated over 2 s before the saved reading, it is dropped, as one from before a read is.

**Cost.** The sensor is unchecked until it has a later reading.

**Test.** `RestatementOrdersTest.aCorrectionPutsInDoubtAPushThatAgreedWithARead`, and `lab/bugs/recovery/correction_lost_after_old_backup.py`.
