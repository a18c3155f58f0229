# A device that came back within a second stayed out of service

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/bridge_drops_dated_after_will.py`.

**How it showed.** 15 of 20 working docks had probability 0.

**Cause.** The last will was dated within a second, and the next reading stated only that whole second.

**Fix.** The live connection sees both in order, and pushes the reading again, dated just after the will.

**Test.** `MessageReaderTest.aTimeInWholeSecondsFollowsAnUndatedMessageOfThatSecond`.

**It came back.** A fix in the shard, made at the same time, let the whole-second copy dispute the will. The bridge's second push then lay inside that dispute, and an independent check found the script failing again.
A dispute between two pushes now ends with any push that has a later time. `RestatedReadingsTest.aLaterPushSettlesADisputeBetweenAWillAndAWholeSecond` fails without that.
