# A second value for one time was called a repeat

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/second_value_not_refused.py`.
A dock whose clock was 2 s ahead pushed 12 and then 0 with one `taken_at`. The second was acknowledged and dropped.

**Cause.** The time was compared with the stored date, which for such a push is its arrival.

**Fix.** It is compared with the time that the last push stated, and the value with the newest in [the one rule of order](../reading-order.md).

**Test.** `ReadingOrderTest.aSecondValueForOneTimeIsRefusedThoughItsClockIsAhead`.
