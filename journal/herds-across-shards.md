# A herd across small shards

**Two cures were built, and both lost.** On one-core servers with shards of 2,500, nearly nine in ten of a herd's queries fail with them or without them. They are removed.

## The question for separate machines

In [the rehearsal](spread-rehearsal.md#what-is-left), each of a herd's searches brought 300 KB to the server that gathered it, although we reckoned its remote rows at 120 KB.
Where does the rest come from, and is the herd answered without it? One machine's loopback has no limit that shows this, so we asked 30 one-core servers.

The city had only docks, 34,000 of them, so that it loaded in seconds. It had 300 queries a second, and a herd of 5,000 in 2 s every half minute. The herd's circle held 4,850 docks in five shards.
Each row is one run, and all three took 33 core-hours.

| Code | Herds' queries | Failed, of all queries | For each query of a herd | What ran out |
|---|--:|--:|--:|---|
| Before, in the rehearsal's other city | 30,000 | 26,431 not whole | 0.88 | Bytes, we thought |
| Wait on totals alone (7014f6d2) | 40,000 | 37,719 | 0.94 | Memory for rows |
| That, and one fetch for many queries (92b6c169) | 20,000 | 17,577 | 0.88 | CPU, half of it the tunnel's |

We meant to switch the second run back to the old rule halfway, and were too late. So the old code has no figure on this city. That run also lacked one server, and the third had no cache from `prepare`.

## Waiting on totals alone

A query that may wait looks at its shards again after each wait. A look in which one shard wants a read throws away the rows of all the others. We guessed that this made the extra bytes.
So a listing with two or more remote shards first waited on totals, and then fetched rows once.

**The guess was wrong.** Counters on the gatherers showed that almost no part wanted a read: about one a second, among thousands. They showed something else.
A gatherer started 2,000 to 2,500 listings in a herd, where its share was 1,000, because clients sent late queries again. It started them all at once, so their parts arrived mixed.
The half-gathered listings then filled the memory that queries may hold, and were refused one after another. In one herd the busiest gatherer took in 86 MB and finished 51 listings.

## One fetch for many queries

`ListingBatcher` collected like circles for 50 ms, fetched one circle around them all, and cut each member's rows from that. The fetch began after every member had arrived, so the promises needed no new argument.
Each member still told the shards of its own demand, and waited for its own reads, because the planner was frozen. In simulation a herd of 100 then sent under a quarter of the bytes.

On the real servers the bytes fell too, to between 1 and 4 MB a second on most. But a dozen servers had no idle time for six seconds, with half of each core in the tunnel.
Every member still made four calls for totals, and we believe that those packets were the cost. Our profiler failed to attach, so that is not proved.

An independent check also found two faults in it. With one shard cut off, members took 9 s where a lone search took 5, since the shared fetch had a deadline of its own. And members could give the reason `no-model` where a lone search gave `gateway-busy`.

## The floor that we should have computed first

A packed row is about 30 bytes, so this herd's answers are 730 MB. Five holders send 146 MB each. The most that we saw one of these machines send in a second was 22 MB, which makes over 6 s, and the client gives up at 6.
No saving on the way in can meet that. Sharing the totals as well would end the calls, but would meet the same floor, and would read sensors that lie in no member's circle.

The next try should let more servers answer a crowded place, each with one shared fetch. [More gatherers alone](scale.md#the-herd-again) had lost, because every part still cost a holder as much as a whole answer. The two together are untried.
