# The bridge hung behind a backlog

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_hangs_behind_backlog.py`.

**How it showed.** After a restart with 100,000 messages waiting, the bridge reconnected every second and saved nothing.

**Cause.** Saving began only after the SUBACK, which the broker sends behind its backlog. The library hung up at message 20,001.

**Fix.** Saving starts first, and a full queue stops reading and keeps the connection. See [the subscriber](../mqtt-subscriber.md).

**Test.** `MqttBridgeTest.aBacklogIsSavedAndAcknowledgedBeforeTheSubscriptionIsConfirmed`, `MqttBacklogTest`.
