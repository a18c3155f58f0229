# An LwM2M device with an alternate path was never read

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** Each read cost a contact, and `status` blamed the models. Replies in the formats 1541 to 1543, or with no format, got the same advice.

**Cause.** Leshan did not expect the path in SenML names, and every failure to decode had one message.

**Fix.** Names are read with or without the path, and a Read-Composite is tried both ways. The early formats are read, and each flaw has its own words.

**Test.** `SamplesTest.aKnownValueAndTimeComeBackFromEveryFormat` and `OddDevicesTest.longLinksComeInBlocksAndALateCopyOfOneChangesNothing`.

**Cost.** None.
