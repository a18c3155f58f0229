# The bridge dropped most of a burst

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_drops_burst.py`.

**How it showed.** Of 100,000 messages at QoS 0 about a quarter were saved, with "0 refused".

**Cause.** The library had a queue of 20,000 before ours.

**Fix.** Messages go straight into our queue, which counts what it drops. See [the subscriber](../mqtt-subscriber.md).

**Test.** `MqttBridgeTest.aBurstAtQos0IsSavedWhole`.
