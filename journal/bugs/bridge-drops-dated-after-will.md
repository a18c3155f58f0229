# A device that came back within a second stayed out of service

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/bridge_drops_dated_after_will.py`.

**How it showed.** 15 of 20 working docks had probability 0.

**Cause.** The last will was dated within a second, and the next reading stated only that whole second.

**Fix.** The live connection sees both in order, and pushes the reading again, dated just after the will.

**Test.** `MessageReaderTest.aTimeInWholeSecondsFollowsAnUndatedMessageOfThatSecond`.
