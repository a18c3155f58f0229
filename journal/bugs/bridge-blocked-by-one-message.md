# A flawed property blocked the bridge

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_blocked_by_one_message.py`.

**How it showed.** Nothing was saved after a message with a wildcard in its Response Topic.

**Cause.** The library hung up, and the broker resent the message.

**Fix.** Properties are skipped unread. See [the subscriber](../mqtt-subscriber.md).

**Test.** `MqttBridgeTest.aWildcardInAResponseTopicBlocksNothing`.
