# A stored sample disputed the push of which it was a rounded copy

**Found by** an independent check of the connectors, with `adb4a9b2:lab/bugs/connectors/rounded_copy_blinds_sensor.py`.

**How it showed.** A gauge pushed 1.234 m, and answered a read with 1.23 m and the same time. It turned unchecked.

**Cause.** The rule for the order of readings compared values exactly.

**Fix.** A stored sample and a push that overlap in time agree if one rounds to the other, at one decimal or more. A relative tolerance would have let large counts agree that differ.

**Test.** `ReadingOrderTest.aStoredSampleAgreesWithAPushOfWhichItIsARoundedCopy`.

**Limit.** A copy that is cut off, or rounded to a whole number, can still dispute its push.
