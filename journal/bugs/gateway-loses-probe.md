# A probe that threw was never reported

**How it showed.** After a moment without a free descriptor, 18 of 200 sensors were never read again, under `healthy`.

**Cause.** Netty threw an `IllegalStateException`, which ended the probe's thread. Its charge stayed open, and the gateway's `settled_ms` stood still.

**Fix.** The outcome is passed on in a `finally`, as no reply.

**Test.** `DeviceRadioTest.aRequestThatThrowsStillEnds`, which fails without the fix. A first version shut the event loops down instead, and passed without it.

**Checked.** The script that showed it passes on real processes. An independent check sent overlong paths and queries, a fragment and an edge that is no number, and closed the radio under an open probe. Every probe ended.

**Cost.** None.
