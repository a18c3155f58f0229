# Silent connections kept servers apart

**How it showed.** 4,200 connections that never showed a certificate kept a real server from connecting.

**Cause.** At 4,096 connections, the newcomer was the one to be closed.

**Fix.** The oldest unfinished handshake of the host that has most is closed instead, unless no host has two. Hosts take turns at the thread for handshakes. Strangers may take a sixteenth
of the heap and of the descriptors, and the listener gets only 16 connections ahead of its loops. Gateways share the code.

**Test.** `NetworkTest.silentStrangersMakeRoomForAServerAndNeverDisplaceOne`, two more cases there, and `HandshakeQueueTest`. Each fails without its part of the fix. No test lowers the limit on descriptors.

**Checked.** The script that showed it passes on real processes. An independent check then had 4,300 strangers speak, at a real server with 512 MB, and broke the first fix three times. The later parts came of that, and have had no attempt of their own.

| The strangers | First fix | Now |
|---|---|---|
| Send a whole hello, from another host than the server that follows | It had no connection after 4 s | Served in under a second |
| Send most of a hello of 32 kB | 153 MB of heap | 30 MB |
| 900 stay silent beside 900 HTTP clients, with `ulimit -n 1024` | No descriptor was left, and writes got no reply in 3 s | 808 in use, and writes succeed |

**Cost.** With 512 MB only 819 handshakes are under way at once, and others must dial again. A flood still delays a server on the flooder's own host.

**Strangers on many hosts.** With one stranger in each place, no host had two, so every newcomer was closed. A host that has shown a certificate, on a connection that either side dialled, now takes the place of the oldest that has not. The latest 16,384 such hosts are kept in memory.
`StrangersTest` has this. It was not run with real sockets, and its cost is that memory.

**A host that has never shown one** looks like the strangers, and if each newcomer displaced the oldest, a fast flood would let no handshake finish. But a real peer answers within a round trip, and a stranger keeps a place only by not answering.
So any newcomer now takes the place of the oldest handshake of an unknown host whose other side has let its turn pass for a second. Time in the server's own queue does not count, and neither do bytes that complete no step.
Strangers must then renew every place each second, where once in ten was enough, and each renewal is a place that the new server may get at one of its 20 attempts a second. `StrangersTest` and `HandshakeQueueTest` have the rule. It was not run with real sockets on many hosts.
The cost is that at a full port, a new peer that takes over a second to answer must dial again.
