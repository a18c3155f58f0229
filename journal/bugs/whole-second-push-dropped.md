# A push in whole seconds was dropped behind a finer one from that second

**Found by** an independent check of the MQTT bridge: a dock that reconnected 0.2 s after its last will stayed out of service.

**Cause.** A push was compared with the last by its stated time, before that was widened to its second.

**Fix.** If it differs, it disputes the last, as the rules say. At first [a repeat did so too](repeat-in-same-second-blinds-sensor.md).

**Test.** `ReadingOrderTest.aTimeInWholeSecondsMayBeLaterThanAPushInThatSecond`.
