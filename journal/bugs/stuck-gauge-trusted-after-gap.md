# A stuck gauge was trusted after a pause

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/stuck_gauge_trusted_after_gap.py`.

**How it showed.** A stuck gauge was silent for two hours and then repeated its value. It became a match at 0.9999.

**Cause.** The number of unchanged readings is estimated as the time held over the mean of the last three gaps. One long gap shrank 73 to 18.

**Fix.** From cluster version 9 on, a stuck sensor's unchanged reading leaves its gaps as they were, so that number can only grow. Storing the true count would have needed a new format for every sensor's model.

**Test.** `StuckSensorsTest.afterAPause`.
