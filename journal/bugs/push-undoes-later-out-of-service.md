# A push undid a later "out of service"

**How it showed.** An independent check of the connectors found it on real servers, with `adb4a9b2:lab/bugs/connectors/push_undoes_later_out_of_service.py`.
A dock took a reading during a slow read, failed, and answered "out of service". The push then arrived, and the broken dock matched at over 0.99.

**Cause.** The answer was stored with the time of its charge alone, so the push seemed later.

**Fix.** By [the one rule of order](../reading-order.md), the two overlap and differ, so the dock is unchecked.

**Test.** `ReadingOrderTest.aPushFromDuringAReadThatDiffersLeavesItUncheckedUntilItsNextValue`.
