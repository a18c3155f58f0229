# A CoAP 2.31 reply verified

**Found by.** An independent check of the clients.

**How it showed.** The payload of a 2.31 Continue was taken for a fresh reading.

**Cause.** Every code of class 2 counted as an answer.

**Fix.** A 2.31 is unusable, since it is no final reply.

**Cost.** None known.

**Test.** `DeviceRadioTest.aCoapContinueIsNoReading`.
