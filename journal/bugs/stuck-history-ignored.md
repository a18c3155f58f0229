# A history that showed a gauge stuck was ignored

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/stuck_history_ignored.py`.

**How it showed.** A gauge pushed 1.05 m four times. Its history, which ended in a week at 1.05 m, was then imported, and it stayed a match at 0.9997.

**Cause.** An upload kept the sensor's own recent state once that had over three readings, and dropped the time held in the history.

**Fix.** From cluster version 9 on, an uploaded model that is stuck keeps its state, if every reading since has had the same value.

**Test.** `StuckSensorsTest.whenItsHistoryComesAfterItsFirstPushes`.
