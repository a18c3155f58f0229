# Hedging by measured latency

## The problem

[Reads without a leader](reads-without-a-leader.md) keep the healthy servers answering. But a third of the searches still go to the server that has failed. The Java client asked a second server after a fixed 70 ms, servers after 40, and the JavaScript client after 500.
A server that is cut off from the others still answers health checks, so it kept its share until a search had been a second late. A prototype had shown that either change alone left the p99 at 70 ms or more.

## When a request is late

| Option | Verdict |
|---|---|
| A fixed 15 ms, as in the prototype | On a slower network every request would be hedged until the budget ran out, and none would be left for a real failure. |
| A percentile of recent requests | It needs hundreds of samples, which a browser never has. Not built. |
| One estimate for each server | A slow server would raise its own limit. Not built. |
| **Twice the smoothed mean, plus four deviations, over all servers** | Built, with a floor of 10 ms. It is TCP's estimator, and settles in about a dozen requests. |

In `CallTest`, on a virtual clock with replies of 1 ms, the slowest call beside a silent server now takes at most 16 ms, where the test had allowed 60. With every server at 300 ms, no call is hedged after the first second.

## Leaving a server that keeps losing

After three lost races in a row a server is left for 50 ms, and for twice as long each time that it loses again without a win. The prototype used the existing shun, which starts at 500 ms and doubles for any relapse within 8 s.
We judged that too harsh, since one pause of 15 ms loses three races at a high rate, and the other two servers would carry everything for seconds. In `CallTest` a server that answers only pings gets under 60 of its 2,000 calls.

A search that may wait for sensors is never late by the clock. It leaves when its server is outrun, and that is paid from the budget like any hedge.

Two things went wrong.

- Hedging so early cancelled every request before it could notice silence, so a paused server was never found to be down, and was tried again for ever. Being outrun now sends a ping.
- A server that is cut off now gives its incomplete answer at once, and the client waited only 70 ms for a second opinion. A busy healthy server could miss that. Clients now wait a second for it, unless its server is down.

## The JavaScript client

It stays with one server, and its searches may wait by default. So it often has no race to learn from, and waited 1.5 s on a paused server. It now checks `/healthz` when a waiting search has heard nothing for 200 ms.
It also has the Java client's [pacing](collapse.md), which was tested on a virtual clock and not under a real overload.

## Behind a proxy

A plain request has no second chance. One that is on a paused server waits for it, and one on a server that is cut off gets an incomplete answer. That server took up to 8 s to fail `/readyz`, and now fails it as soon as its reads find it cut off, after about a second.

## What apps saw

`lab/failover` ran `peak-faults` at its 20,000 queries a second, on three servers of four cores of an otherwise idle 32-core machine. The city was cut to 400,000 sensors at the same density, and the events were closer together: 1, 11, 23, 40 and 57 s.
The build was 05fe181d, with reads without a leader and this hedging, but without the quicker `/readyz` and the [changes for bulk loads](bulk-loads-and-queries.md). The JavaScript client and HAProxy each carried 300 more searches a second. No promise was broken.

| No-wait p99 and slowest over 10 s, ms | Java | JavaScript | Plain HTTP behind HAProxy |
|---|---|---|---|
| Kill | 12; 37 | 13; 34 | 13; 42, and 1 failed |
| Cut | 17; 49 | 13; 24 | 16; 874, and 377 incomplete |
| Pause | **125**; 444 | **127**; 209 | **130**; 6,358, and 2 incomplete |
| Split | Not taken | 14; 64 | 15; 153 |
| Bulk load | Not taken | **216**; 269 | **238**; 339 |

Through our clients no search failed or was incomplete in those windows. The cold servers refused about 117,000 searches in the warm-up.

This is one run. The runs of the earlier build, and those on five servers, overran the time that we had allowed them and gave no figures. The last figures for the earlier design are a p99 of 360 to 824 ms with up to 49,000 searches not whole, in the whole city.

One search took over 100 ms at the split, and none at the cut or the kill. All the others came between 11 and 34 s. The load ran from 11 to 21 s, and its stalls were still going on at 22.5 s, before the pause began.
Further ones came at 25 s, and from 29.5 to 31 s, just after the paused server woke. We take the pause's figure to be mostly the load's aftermath, in which every shard is rebuilt, on two servers in place of three. That is inferred from the times, and was not traced.

### Before and after, at a low rate

So that the two designs meet the same conditions at least once, we also ran a small cut: 20,000 sensors and 200 queries a second through the Java client, with no split or bulk load. All processes shared four cores of a busy machine, and the servers used only the quick compiler.
Each cell is one run, with the no-wait p99 and the slowest, in ms.

| Servers | Build | Pause | Cut | Kill | Incomplete answers |
|--:|---|---|---|---|--:|
| 3 | Before (76c36b5f) | 69; 246 | 241; 682 | 9; 54 | 12 |
| 3 | After (2f7aa420) | 17; 51 | 22; 96 | 8; 20 | 0 |
| 5 | Before | 399; 804 | 75; 484 | 10; 38 | 4 |
| 5 | After | 13; 96 | 14; 25 | 7; 21 | 0 |

The builds also differ by unrelated changes. Hedging and reads without a leader were not timed apart.
