# An age was taken off a time

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/connectors/bridge_subtracts_age_from_time.py`.

**How it showed.** A reading of 60 s ago with `"age": 60` was dated 120 s ago.

**Cause.** The times of measuring and of sending were merged before the age was taken off.

**Fix.** An age counts back from the sending alone.

**Test.** `MessageReaderTest.anAgeIsNotTakenOffTheTimeOfMeasurement`.
