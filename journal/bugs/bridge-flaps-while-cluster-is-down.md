# The bridge flapped while the cluster was down

**Found by** an independent check of the connectors: `lab/bugs/connectors/bridge_flaps_while_cluster_is_down.py`.

**How it showed.** With 15,000 messages unacknowledged, one dropped connection lost later QoS 0 messages.

**Cause.** The library counted resent messages on top of those it held, and hung up.

**Fix.** No count ends a connection. First copies give way to repeats if the queue is half full. See [the subscriber](../mqtt-subscriber.md).

**Test.** `PushQueueTest.aFullQueueHoldsItsSourceBackUntilItDrainsOrTheSourceStartsAgain`.
