# No WebSocket opened to a host with an underscore

**Found by** an independent check of the clients and connectors: `lab/bugs/connectors/bridge_refuses_websocket_host_with_underscore.py`.

**How it showed.** The bridge said that the broker had hung up.

**Cause.** The library takes the host from `java.net.URI`, which gives none for such a name.

**Fix.** The bridge sets `Host` and `Origin` itself.

**Test.** `ConnectionPartsTest.aWebSocketOpensToAHostWithAnUnderscore`.
