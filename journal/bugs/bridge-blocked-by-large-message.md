# One large message blocked the bridge

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_blocked_by_large_message.py`.

**How it showed.** An image of 20 MB at 10 Mbit/s was started anew every 11 s.

**Cause.** Only a whole packet counted as a sign of life.

**Fix.** Each byte counts, and a long packet is skipped as it arrives. See [the subscriber](../mqtt-subscriber.md).

**Test.** `ConnectionPartsTest.onlyTheStartOfAPacketOf128MibIsKept`.
