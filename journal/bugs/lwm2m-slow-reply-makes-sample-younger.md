# A slow link made an LwM2M sample younger

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** A reply that said that it was 8 s old, and took 3.3 s to arrive, was verified.

**Cause.** Leshan added a relative time to the moment at which it decoded the reply.

**Fix.** A relative time stays an age, and counts back from the request. The plain links already treated `age` so.

**Test.** `OddDevicesTest.anAgeIsNotShortenedByASlowReplyAndBelongsToItsOwnSensor`.

**Cost.** A reply with any age no longer verifies, as for every other device. One of up to 5 s used to.
