# The runtime: connections, trust and civil time

## When is a connection dead?

After a silent partition TCP backs off its retransmissions, so a link that has healed can stay mute for as long again as
it was cut. The first two options were reasoned out, not built.

| Option | Verdict |
|---|---|
| Ping every connection | Traffic grows with the cluster, and a ping queued behind a snapshot on a slow link kills a healthy connection, again and again. |
| `TCP_USER_TIMEOUT` | Linux only, and blind to a paused peer, whose kernel still acknowledges. |
| The receiver answers data within 500 ms, with an empty receipt if it has nothing to say | Chosen. An idle connection carries nothing, and a part of a large frame earns a receipt too. |

Silence is counted in ticks of the loop, not in elapsed time, so a process that wakes from a pause does not drop all of
its connections at once.

## Flushes

Senders add to a queue, and one task on the connection's loop writes all that is waiting. Echo over loopback with TLS 1.3
from the JDK, one loop a side, on a shared AMD EPYC machine, two runs of 3 s each:

| Frame | In flight | Round trips a second |
|---|---|---|
| 100 B | 1 | 9,279 and 12,210 |
| 100 B | 256 | 903,168 and 1,131,008 |
| 64 KiB | 16 | 10,298 and 11,306 (about 700 MB/s each way) |

So a round trip costs about 1 µs once frames share a flush, against 80 to 110 µs alone. A native TLS library was not tried.

## Trust

A cluster is one authority, whose key is thrown away once it has signed a certificate for servers and one for gateways.
Only servers open connections, so the gateways' certificate lacks the client purpose, and the JDK's own check turns it
away before any of our code sees a frame. Certificates are valid from 1970 to 9999, because a wall clock that jumps must
not partition the cluster. The price: there is no revoking one machine, and a gateway's certificate does not say which
gateway it is.

## Civil time

Forecasts need the time of day, and wall clocks jump. The first `SteadyClock` only slewed, by 1 ms a second. Writing the
burn's clock faults showed the hole: a process that starts while its clock is an hour wrong would stay wrong for 41 days.
It now steps once the two clocks have disagreed for 15 minutes.
