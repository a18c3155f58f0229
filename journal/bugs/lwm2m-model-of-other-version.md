# A TLV reply was read by another version's model

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** A monitor that said 180 as a whole number was a verified match under 12, at 2.5e-43.

**Cause.** Leshan's `StaticModelProvider` kept one model for each object id, and never looked at the version that a device registered. Two makers' objects with one id fared alike.

**Fix.** `Models` goes by the id and the registered version. With no such model, or two that disagree, the value is not used and `status` says which. A reply is also dropped if its device registered other versions while it was being read.

**Test.** `SamplesTest.bytesAreReadByTheRegisteredVersionOrNotAtAll`.

**Cost.** A device that was read by luck, with another version's model, is unchecked until the right file is there.
