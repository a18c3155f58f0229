# A new fault code lost the push that ended an outage

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/kind_change_loses_next_push.py`.
A dock pushed 77 and then "out of service". After 77 was declared a fault code, its next push was acknowledged and dropped.

**Cause.** Forgetting the impossible reading also forgot the time of the "out of service", so nothing could be shown to follow it.

**Fix.** The place in [the one rule of order](../reading-order.md) is kept apart from the reading, and the "out of service" keeps its time.

**Test.** `ReadingOrderTest.aFaultCodeLeavesALaterOutOfServiceItsTime`.
