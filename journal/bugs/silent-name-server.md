# A silent name server for the gateways stopped the cluster for minutes

An independent check against outside systems found it on real processes (`silent_name_server_stops_cluster.py`).

**How it showed.** A hundred gateways had names that DNS did not answer for. After a cut of 10 s between the servers, which knew one another by number, no answer was complete for up to 233 s.

**Cause.** Every connection waited for one of four threads that looked up names, even if its address was a number. Each unanswered look-up held a thread for 10 s, and was asked again at once.

**Fix.** Each endpoint has its own `NameLookups`, so servers and gateways share no thread. A number is not looked up. Among gateways, names that have failed wait apart from those that work.
A name that gets no answer within 0.5 s keeps its last address, so servers that know one another by name also outlast a silent name server. Mutual TLS makes that safe.

Netty's own resolver would need no threads. It was not tried, because it does not follow `nsswitch.conf`, and so would change which names work.

**Test.** `NameLookupsTest`, and the script.

**Cost.** Up to 80 threads for each endpoint while names are silent. A name that was deleted from DNS is still dialled at its last address until the server restarts.

## A new pod exited while DNS had its old address

The same check found it (`helm_pod_exits_on_stale_name.py`). Under the Helm chart a restarted pod has a new address, and its server exited with "Cannot assign requested address" until DNS had caught up.
Kubernetes then waited longer after each try.

`TlsEndpoint.listen` looked its name up once. It now waits up to 90 s for the name to stand for an address of its machine, and says so at once in the log. Servers keep an answer of DNS for 5 s and not Java's 30 s.
`NameLookupsTest.aListenerWaitsUntilItsNameIsItsOwn` shows it. A mistyped name now takes 90 s to end the process.

| Other option | Why not |
|---|---|
| Put the cluster's domain into the chart's names, so that the pod's hosts file has them | It changes every server's address in an upgrade, and helps only our own chart. |
| Listen on every interface | It opens the port where the operator did not ask for it, and hides a mistyped name. |
