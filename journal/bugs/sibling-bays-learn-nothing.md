# Bays on one device learnt nothing from each other

**Found by** an independent check of the fixes to the connectors: `lab/bugs/connectors/sibling_bays_learn_nothing.py`. No release had it.

**How it showed.** A camera answered `{"a": true, "b": true}` to a read of bay a, and bay b never had a reading.

**Cause.** [To keep `false` from becoming 0](sibling-takes-false-for-zero.md), the gateway pushed no boolean, since it does not know a sensor's kind.

**Fix.** A push may have a boolean `state` in place of `value`, whose type generated clients rely on. The server that takes it refuses it unless the kind has two states, and gives the shard 1 or 0, so no log entry changes.
A server of 0.3.0 refuses the line, which is safe. Going by the device list was rejected: it does not say how many states a kind has.
The first try passed its unit tests and failed the script, since the parser did not allow the new field.

**Test.** `PushLinesTest`, `PushedReadingsTest.onlyAKindWithTwoStatesTakesABoolean` and `SharedReplyTest.onlyAValueThatAReadWouldGiveIsPushed`.
