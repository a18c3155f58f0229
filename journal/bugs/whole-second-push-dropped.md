# A push in whole seconds was dropped behind a finer one from that second

**Found by** an independent check of the MQTT bridge: a dock that reconnected 0.2 s after its last will stayed out of service.

**Cause.** A push was compared with the last by its stated time, before that was widened to its second.

**Fix.** If it differs, it disputes the last, as the rules say. The same goes for a repeat of a push that truly was earlier in that second.

**Test.** `ReadingOrderTest.aTimeInWholeSecondsMayBeLaterThanAPushInThatSecond`.
