# A step of the clock put pushes out of order

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/clock_step_disorders_pushes.py`.
After a lone server's clock went back 3 s, an old push replaced a read, a push after an "out of service" was dropped, and a waiting push was never shown.

**Cause.** Dropping the dates also dropped the order, and cleared the model that held the waiting push.

**Fix.** The newest observation loses only the earlier end of its interval in [the one rule of order](../reading-order.md). A waiting push is shown first.

**Test.** The three cases of `ReadingOrderTest` that begin with `aStepOfTheClock`.
