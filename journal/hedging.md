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
