# Leads on limits: what was run

These were suspicions and single sightings about requests that stop a server or get past a guard. Each run was made once, on real servers on a busy machine, unless it says otherwise.

| Lead | What was run | Outcome |
|---|---|---|
| A server once stopped answering after a pause, beside a kind that came and went | Five servers of 500 MB. Four were paused in turn for 12 s, while a kind was put and deleted 22 times. | Held. All five answered searches and `status` 10 s after each pause. |
| A shape is copied for each shard, uncharged | 200 clients sent a polygon of 10,000 points to one of four servers of 512 MB, in a cluster of 84 groups. Two runs. | No server ended, and another app was answered within 1.5 s. But only about 4% were answered, and half or more got a 503 that was not traced. The copies [are now charged](bugs/shape-copies-uncharged.md). |
| A flood of plain HTTP | 1,000 connections full of pipelined searches, at a server on one core. Two runs. | Held for the operator, health checks and another app. Floods that keep dialling [are partly fixed](bugs/flood-evicts-newcomers.md). |
| A stalled round keeps 80 bytes for each read | A unit test | Confirmed: see [that bug](bugs/stalled-round-keeps-queries.md). |
| A cut-off server takes a revoked key | Nothing | A server cannot tell a cut from metadata that has no majority, during which keys must go on working. P69 excepts it. |
| Strangers on many hosts fill the cluster port, or take the room of `/metrics` | Unit tests | [Fixed for hosts that have shown a certificate](bugs/strangers-fill-the-cluster-port.md). A new host, and [the scraper of `/metrics`](bugs/pages-crowd-out-keys.md), look like strangers. Each has a test that is expected to fail. |
| Removed ids and deleted gateways are never freed | Seeded tests, which are expected to fail | Both confirmed, and open with no attempt. [The reasons for keeping them](bugs/removed-sensors-heap.md) stand. |
| A short route that goes back and forth holds up the event loop | 32 clients sent 128 points with a buffer of 20 km, over 12,000 sensors in small shards. Two runs. | Held. One such search took about 0.5 s, and another app's slowest took 0.3 s, no more than at rest. Large shards were not tried. |
| A page under a rebound name replaces its `User-Agent` | A request with such headers, and no browser | It was served without a key, and is open, with [a test that is expected to fail](bugs/origin-rule.md). Its headers are those of a program that calls through a load balancer, so refusing it would refuse those. HTTPS, or `anonymous_queries_per_s=0`, closes it. |
| A herd on small servers fails other queries, or outlasts itself | `lab/bugs/limits/herd_on_small_servers.py`: three herds of 5,000 on four servers of one core | Held. Another app got 408 whole answers of 408, and the herd's app was served 5 s later. Half to three quarters of each herd got a 429. Loopback has none of the limits of [the network that it was seen on](herds-across-shards.md). |
| A cut-off `ca.pem`, and a key named `(operator)` | Tests in the suite | Both fixed: [the first](bugs/cut-off-trust-file.md), [the second](bugs/key-named-operator.md). |
