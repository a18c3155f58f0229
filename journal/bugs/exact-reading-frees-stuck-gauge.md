# A stuck gauge is freed by a reading that only has more decimals than its history

**How it showed.** An independent check imported the history of a gauge that had been at 1.053 m for a week, with two decimals. It was stuck, until it pushed 1.053 and became a match at 0.9999. A history in whole numbers freed a monitor that was stuck at 12.4 (P21). `adb4a9b2:lab/bugs/labels/exact_push_frees_gauge_stuck_in_rounded_history.py` shows both.

**Cause.** The earlier allowance for rounding was only in the upload of a model, and wanted at least one decimal.

**Fix.** `Track.mayRepeat` says whether a reading may be the held value with more decimals, for a continuous kind. Readings and uploads both ask it. The track then keeps the finer value, so the next real move frees the sensor.

**Cost.** A sensor that was stuck at a round value, such as 0, and comes back within half of its last digit stays unchecked for one more change.

**Test.** `StuckSensorsTest.whenItsReadingsHaveMoreDecimalsThanItsHistory` and `whenItsHistoryHasWholeNumbers`. Three of their four cases failed without the fix.
