# A stuck gauge was trusted again after an import of its last few days

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/second_import_frees_stuck_gauge.py`.

**How it showed.** A gauge's history showed it stuck for a week. After an import of only the last three days, it was a predicted match at 0.9998.

**Cause.** A history of one value gives the habits of a sensor that never moves, and those replaced the habits by which it was stuck.

**Fix.** From cluster version 9 on, a stuck sensor keeps its habits if the uploaded history has nothing but the value that it is stuck at. The history only extends the time for which it has held that.
A history in which it moves still replaces the habits, which is how an operator shows that a sensor really is a quiet one.

**Test.** `StuckSensorsTest.whenAHistoryOfOneValueIsUploaded`.
