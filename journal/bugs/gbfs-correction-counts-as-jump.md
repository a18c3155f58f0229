# A corrected count is learnt as a jump in no time

An independent check of the connectors found it on real processes, and `adb4a9b2:lab/bugs/connectors/gbfs_correction_counts_as_jump.py` shows it.

**Cause.** The model kept the replaced push, and took the correction for a second reading.

**Fix.** A correction changes the value, step and swing of the model's last reading. What the wrong value has taught of habits stays.

**Test.** `RestatedReadingsTest.aCorrectionIsNoJump`.
