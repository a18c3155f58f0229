# The bridge missed a topic after its broker crashed

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/bridge_deaf_after_broker_crash.py`.

**How it showed.** A topic that was added since the broker last saved was never heard again.

**Cause.** The bridge took a session that was present to have all its subscriptions.

**Fix.** It subscribes on every connection, as it does at its start. Retained messages then come again, which does no harm.

**Test.** `MqttBridgeTest.aSessionThatTheBrokerHasKeptIsSubscribedAgain`.
