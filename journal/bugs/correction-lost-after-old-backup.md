# A correction was lost after the restore of a backup of 0.3.0

**Found by.** An independent check of the operator's tools.

**How it showed.** Docks that their source had corrected to empty or closed still matched.

**Cause.** Such a backup does not say that a reading was pushed. A repeat of it counted as a push that agrees with a read, and those were never corrected.

**Fix.** A correction of such a push puts the sensor in doubt. That left one gap: a line that was dated over 2 s before the saved reading was dropped, as one from before a read is. 0.3.0 moved a feed's dates forward, so that is no rare case. Such a line now disputes a restored reading whose order is only inferred.

**Cost.** The sensor is unchecked until it has a later reading. That includes one which 0.3.0 really had read, if a feed lags behind it.

**Test.** `RestatementOrdersTest.aCorrectionPutsInDoubtAPushThatAgreedWithARead` and `aSourcePutsInDoubtALaterReadingFromAnOldBackup`, and `lab/bugs/recovery/correction_lost_after_old_backup.py`.
