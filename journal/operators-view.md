# Usage, alerts and proxies

An operator could not see which gateways were busiest, how much of the budget was spent, or which app spent it. And five of six ordinary proxy set-ups broke something.

## Where the counts come from

| Option | Verdict |
|---|---|
| Add up the audit files | They hold every contact of the hour, millions in a city, and each replica has a copy. Far too slow for a page that refreshes every 2 s. |
| Read "spent" from the ledgers | A ledger is a bucket of three reads, so it knows only the last few minutes. It does tell which sensors cannot be read now, and is used for that. |
| Keep the counts in the replicated state | They would survive a restart, but need a new stored format, for a figure that decides nothing. |
| **Counters in each leader's memory, with the total noted each minute** | One map look-up for each contact or request, and 480 bytes for each gateway. A restart loses that server's hour, which the manual says. |

The cluster's health is shown only by the map's leader. If every server showed it, one round of scrapes would make each of 1,000 servers ask all the others.
The price is that a cluster with no leader shows nothing, so one alert fires on the metric's absence.

## Halving a batch after a 413

The plain way is to send each half as a new write. But a new write takes a new ticket, and could then overtake a later write of the same client.
So the halves keep the batch's ticket. A row refuses its own ticket with other content, so an id that is in a batch twice must not be in both halves: the split is by id.
Each half has blank lines in place of the other's, which keeps the line numbers in its report right with no arithmetic.

The client does not remember the limit. Each batch of 10,000 rows is first sent whole, and refused again. nginx refuses on the length alone, so that seemed not worth the state. It was not timed.

## The link to the next page

A relative link would work under any prefix with no header. But programs that follow the manual put the server's address before `next`, so it must stay a path.
It starts with `X-Forwarded-Prefix` instead. That value is written into JSON and followed by clients, so anything but a plain path is refused: `//host` would lead elsewhere.

## The Helm chart

Readiness uses `/readyz`, and not `/readyz?caught_up=true`. With the second, one stuck group would take all its servers out of the service. `minReadySeconds` spaces the restarts instead.
All pods share one certificate, because each could read the whole secret anyway.
