# Clients that do not make an overload worse

At twice capacity, plain HTTP got 27,500 whole answers a second and our Java client 868. It needed a connection for each request,
cancelled by closing it, and retried at once. Later figures are in [the earlier timings](earlier-timings.md#wait-and-overload), and each run is in [overload.md](overload.md).

## The transport

The policy (`Call`, `ServerLink`, `Delivery`) sees only a `Transport`: a thread, two clocks, and lines to servers. The simulation gives it
one too, so burn seeds run the real failover and demotion, on the bytes of the servers' own encoder. Answers that nobody judges travel
there without their rows, so the client and both codecs take 3% of the simulation's thread in `harborline-day`.

| Question | Choice, and why |
|---|---|
| Netty's channel for each stream, or its frames | Frames. A channel and a pipeline for each query would have reused the HTTP/1 code, at a cost for every query that we did not measure. |
| One connection to a server, or several | Up to eight, the least loaded first. One would sit on one of the server's loops, and a lost packet would hold up everything. |
| Writes | HTTP/1.1. A paused server must see that a write was called off before it starts it, and a reset can queue behind other streams. |
| An end that speaks only HTTP/1.1 | Its first byte, or ALPN, says so, and the requests move over unseen. |
| A row that expires under flow control | Pieces are made only while little is unsent. A last piece that is still held at its expiry resets its stream, or the connection if it has passed flow control. |

Netty logs each frame that it reads between a reset and its flush, which filled the load's log. Resets are now written just before the flush.

## One budget

Hedges, second opinions, repeats of overdue requests and retries each had a rule. Now all draw on a tenth of the recent requests, as in Finagle.
Leaving one server that is down is free: it moves load and adds none, and a new client that meets a herd has earned nothing yet.
A budget bounds repeats, but not the first attempts of a surge, so the client also throttles itself to about two sent for each answered.
Its memory is 100 ms, since all must be whole a second after the surge.

**A wrong guess:** that two levels of need were enough. In an overload, asking again after 429s spent the hedges' share, so incomplete answers got no
second opinion, nothing showed that a server was cut off, and it gave 38,000 incomplete answers in 6 s. Second opinions now have a quarter that hedges cannot touch.

Servers now ask each other by the same code, `api.failover`, in one round. A coordinator had its own race, which excused a server that was slow but answering, and a replica with a line refused
hedges. The budget does both jobs: three servers that are all slow get under 6% more. One case needed a rule that clients lack. A second opinion that is itself late moves on to the last
replica, since the old race had asked both at once, and without that a follower cut off from its leader gave incomplete answers.

## Refusing on thousands of connections

With plain HTTP at ten times capacity, a profile showed a twentieth of the loop making answers. One look at the sockets read all 4,096, and admitted
each request, since those awaiting a confirmation were not yet in the line. The look took so long that all were then shed.

| Three servers of one core, plain HTTP | Offered a second | Whole | Refusals, p50 |
|---|--:|--:|--:|
| At first (b6925d0) | 15,000 | 1,244 | 48 ms |
| Admitted jobs count, 128 sockets a look, and two thirds of the loop for work (8fe009a) | 18,000 | 6,897 | 3,377 ms |

The second answers more, seconds late, and status took 2.5 s. We went back to half of the loop. Refusing over HTTP/1.1 costs a read and a write for each request, and
when that alone is more than a server has, only the caller can help.

## A tenth of packets lost

TCP needs 200 ms or more to make good a loss, and that was a read's whole patience, so 30% of answers were incomplete (`lab/lossy`). The simulation had
never shown it, since it loses frames and TCP delays them. A longer patience for all would make every failover slow. But a lossy link differs from a dead
leader: the answer comes in the end, in the same term. Three such delays in a minute now add 3.3 s to the patience, and none of 6,006 answers was incomplete.

## Idle connections and handshakes

A list of connections in order of use would cost every request. So each has only a time stamp, and near the limit the accepting thread closes the idlest
sixteenth at once. Handshakes run on threads of their own. During 500 new connections, another client's slowest request took 1,745, 1,015 and 750 ms in the
release, and takes 88, 15 and 8 (two loops, RSA 2048, in turn, on a machine with three times as much work as cores).

## The load

Parsing a JSON answer costs several times what making it does, so the load parses only the summary of those that it does not judge. A bulk load seemed to stall
the servers for 4 s at a time. The latencies fell in a straight line within each stall, which means that the sender had stopped: it was fitting the new sensors' models on its sending thread.

## The policy that came of it

| The server | The client |
|---|---|
| Refuses or drops the connection, sends a damaged reply, or answers 5xx | Tries the others in turn, pausing 0.1 to 1 s between rounds, until 5 s past `wait_ms` |
| Is silent for 30 ms, and then ignores a health check for `patience` | Sends its reads elsewhere too, and avoids it until it speaks |
| Speaks again | Raises its share of the requests evenly, over four times as long as it was away and at most 30 s |
| Is 70 ms late with a read | Hedges: sends it elsewhere too, and again at growing intervals |
| Gives an incomplete answer | Asks one other server. If that does better, avoids the first for 0.5 s, doubling to 8 s. |
| Has a certificate that is not trusted | Tries the others, and fails at once if none is trusted |
| Answers 429 | Asks one other server, then fails with `OVER_QUOTA` |

**Repeats have one budget.** A request may leave one server that is down for nothing. All other repeats together are at most a
tenth of the last 10 s of requests, and 50 more; hedges stop at half of that, and second opinions at three quarters. While servers refuse most
searches, the client sends about two for each that is answered, and fails the rest at once with `OVER_QUOTA`.
