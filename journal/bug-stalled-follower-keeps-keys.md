# A server with a stalled loop goes by old keys (open)

**How it showed.** In [a promise check](promise-check.md) of five real servers, one refused a new key 1.14 s after its acknowledgement (P69). The manual promises a second, unless a server is cut off.
There was no fault. The cores were 1 to 3% idle, and replicas were moving. That server followed the map, refused the key in 2 ms, and gave complete answers all through that second. It was 1 of the run's 921 tries.

**Cause.** A key's write is acknowledged once the map's majority has it. A server that holds the map hears of changes only from its own replica, and `Gatekeeper` checks keys on other loops, without asking how far behind that is.
So while the replica's loop is held up, the server refuses a new key and **takes a revoked one.** The record does not show what held that replica up; a lack of CPU is likeliest.

**What was tried.** No fix: it was traced after the last change to the product. An acknowledgement could wait for every running server, as that of [a kind's change](bug-shard-goes-by-old-map.md) does.

**Test.** `StalledMapFollowerTest` is expected to fail. With one loop held up for 4 s, the revoked key stays in that server's map for over 3.5 s.
