# Two replies with an absurd time stopped all reads of a gateway

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** After two SenML replies with a base time of 1e500000000, a gateway on two cores read no device of any protocol.

**Cause.** Leshan added the times as exact decimals, on a virtual thread that never gave up its carrier. A read that never ends also kept every later probe in `Relay`, which ignored all probes once it remembered 100,000.

**Fix.** Every number becomes a double before any sum. `Relay` keeps only the overdue probe. That still holds `settled_ms` back, as it must, since the request might yet leave.

**Test.** `SamplesTest.anyBytesGiveAFiniteValueOrAFlaw`, `OddDevicesTest.noDatagramEndsASession` and `RelayTest.goesOnReadingBehindAProbeThatTheRadioHoldsForLong`.

**Cost.** None.
