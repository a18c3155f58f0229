# A flood of connections got others' new connections closed unread

**Found by** an independent check of overload, before 0.3.0. `lab/bugs/limits/floods_shut_out_others.py` shows it on a real server.

**How it showed.** A server on one core took 4,096 connections, and two processes dialled it without end. The operator, a health check and a modest app were reset on new connections, although their requests had arrived.

**Cause.** At its limit a server closes the connections of the caller that has most. All that had not been read were one caller, the flood's. So were those that had been read, and were on their way to a busy loop.
The server's own delay also counted as their silence.

**Fix.** No connection is closed while it waits for the server's first look or for a step of its handshake (`UnheardConnections`). Its caller is named before it moves to another loop, and the move counts as the server's turn.
Past half of its limit, the server accepts at most 64 connections ahead of those that it has looked at. Handshakes of connections that have ended are dropped.

| Flood | Before: answered, reset, no reply in 10 s | After |
|---|---|---|
| Silent connections | 14, 1, 1 | 14, 0, 1 |
| Connections with a search each | 9, 11, 0 | 15, 0, 1 |
| 1,000 connections full of pipelined searches | 221, 0, 0 | 224, 0, 0 |

Each is one run on a busy machine. Two seconds after each flood, the server answered the flooding app again.

**Test.** `ConnectionFloodTest`. Both cases fail without the fix. No test floods with handshakes.

**Left.** The script still fails, by its requests with no reply. Its two cores dial faster than the server's one can accept, so the kernel's queue overflows, and drops attempts to connect whoever makes them.
The kernel's counters show it. In one run the flood made 100,000 to 125,000 attempts a second. The server accepted 22,000 to 29,000 of the silent ones, and 9,000 to 20,000 of those with a search. The queue stood at its 4,096 throughout, and `ListenOverflows` counted all the rest.
So the server would have to spend under 8 µs on a connection, where it spends 35 or more.
A client then repeats its attempt after growing pauses. The server cannot tell whose an attempt is before it has accepted it.
Closing the busiest host's newcomers unread would raise the rate at which this begins. But behind a proxy that host is everybody's, so it would bring this bug back. It was not built.

**Two more attempts failed.** Each is one run, on a very busy machine.

| Attempt | Result |
|---|---|
| The least that sorting bare descriptors could cost: a loop in C that only accepts, reads once and closes | 13 µs a connection. It took 80% of the core and served nobody. The queue still overflowed, 11,000 times a second in the silent flood and 900 in the other. |
| `TCP_DEFER_ACCEPT` in the real server, so that the kernel holds silent connections | In the silent flood 51 requests were answered within 2.4 s, against 20 within 7.1 s without it. In the flood with searches, 3 of 10 had no reply, against 1 of 13. The script still failed, so it was not kept. |

**Why no change to the server can make it pass.** Until it is accepted, an attempt shows only its address, which here is the same for the flood and the operator. So the kernel drops them alike once they come faster than the server accepts, and a flood with more cores can always do that.

**A flood from another host is fixed.** While a listener's queue is over three quarters full, `AcceptQueue` attaches a filter to it that drops the attempts of the hosts which have lately dialled most, until it is half empty. A classic BPF filter needs no privilege.
The HTTP port, the cluster port and gateways all have it. `flood_from_another_host.py` is the same script with the flood on another loopback address. One run each, on a busy machine:

| Flood | Before: answered, no reply in 10 s, the slowest | After |
|---|---|---|
| Silent connections | 16, 1, 10 s | 112, 0, 0.4 s |
| Connections with a search each | 19, 0, 5.6 s | 73, 0, 0.6 s |

`AcceptQueueTest` has it on a real listener, over IPv4 only. The cost is that one host's burst finds 3,072 places where it had 4,096. A flood spread over more than 32 hosts is not kept out, and nor is one through the same proxy as the others.
We did not build a listener for each hash of the address (`SO_REUSEPORT`). It needs no watching, but some hosts would always share the flood's queue, and two servers given the same port by mistake would both get it.

**One more idea, not built.** A listener's filter also sees the packet that ends a handshake. It could drop bare acknowledgements, and requests that carry the flood's key, so that neither enters the queue. But it cannot read a key under TLS or search a head for one,
and the script's floods would be all that it stops. On adb4a9b2 the script still fails: 3 of 29 requests had no reply in the two floods that dial, and none of 257 in the pipelined one.
