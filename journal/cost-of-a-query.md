# The CPU of a query, once more

With [the pauses mended](pauses.md), three servers of four cores spend about 205 µs on a query at 45,000 a second, and 188 at 52,000. The query threads take 167 and 158 of those.
We profiled them in the real trial, and tried what the profile suggested. **All of it together gained about 1%.** The gain in queries for each core comes from running nearer to capacity, where the background work is shared among more queries.

The method is [that of the pauses](pauses.md#method): the three servers of one cluster ran different builds or flags. The machine has no hardware counters, so we sampled by a timer, with async-profiler.

## Each stage beside its floor

In µs a query, as shares of the profile scaled to 167. An answer has 45 kB. The floors are [earlier estimates](one-pass-over-rows.md#each-stage-beside-its-floor) for rows, scaled to these answers, and [for the rest](http-fixed-cost.md#what-is-left-beside-its-floor).

| Stage | Now | Floor | What stands between |
|---|--:|--:|---|
| `send` | 27 | 20 | 9 are the receiver's half of loopback. A kernel that zeroes new pages takes 4 more. |
| `recv` and `epoll` | 9 | 3 | Sleeping and waking |
| HTTP: reading, the guard, parameters, the reply's head | 20 | 6 | About 40 small steps, of which none is over 1 µs |
| Coordination: shards, leases, parts, merging, the queue | 21 | 3 | The same |
| Finding, with `top` | 15 | 5 | The first miss on each sensor's line |
| Looking up chances | 13 | 6 | Two more misses for each run of sensors |
| Making chances that the cache lacks | 11 | 2 | Up to half are lines that stray, and are worked out in full for every query |
| The planner | 8 | 2 | |
| Labelling | 14 | 6 | The ids take 4 |
| Encoding | 28 | 9 | Instructions |
| **The query threads** | **167** | **62** | |
| State loops, network, gateways, files | 38 | 13 | |

The profile is flat. A step that runs once for each query costs about three times what it does when an empty query is repeated, and its samples sit on its first loads. We take that for caches that the last large answer has emptied, but cannot show it without counters.

## What each change gained by itself

| Change | Query threads | Kept |
|---|---|---|
| Working out forecasts in the thread's own scratch, and not in one of a shard's eight (d5344e98) | That stage went from 7.0% to 6.7%, which is noise | No |
| One cell for a query's anchor, and no stream over its shards | 2.1% to 1.7% | Yes |
| A filter for parameters that are absent, and one check of their names | 1.6% to 1.3% | Yes |
| Counting an answer's labels once, and writing its summary in place | 2.3% to 2.1% for the first. The second saves 2% of the garbage. | Yes |
| No hash of each exchange | 3.0% to 2.8% | Yes |
| Spare rows that one long page does not push out | Rows had been 14% of the garbage. Not timed alone. | Yes |
| **All of those** | **167.9 to 166.0 µs,** in one run | |
| The JVM's usual inlining | 172.3 against 174.5, and 169.2 against 173.2 | No |
| No safepoints in counted loops | 175.0 against 179.5, and 163.7 against 166.0 | No: a long loop would delay every pause |
| Ordinary object headers | 171.6 against 173.2 | No |

The first server of a cluster took 1% to 2% more in most runs, whatever it ran, and it was the one that these flags were compared with, but for the safepoints. So the flags' gains are within the noise.

- **The wrong guess** was that 800 scratches, each written by four cores in turn, were why loading a model is slow. The miss on the model's own row is enough to explain it.
- **We also expected contended counters** to be large. The memory budget, quotas, metrics and shards' loads take about 3% together.

### Pages of large shards

Shards of 100,000 sensors came while this was under way. A page of a listing in cell order made two arrays as long as its shard, and every collection dropped the shard's cells, which take 100 ns each to make again. That would have held a query loop for 10 ms, for each shard after each pause.
A page now keeps only the sensors that could be in it, and the cells stay while the heap has room. That is by arithmetic, and was not timed alone.

## Each sensor's own bound

A count with own bounds had taken [18 times as long](checking-the-new-searches.md#speed) as a plain one. Each sensor matched its attribute against a pattern, and went through the look-up of chances as a batch of one. Its bound also took one of the shard's 64 columns, which other queries need.

Now a short decimal is read without an object, and `OwnEdgeLines` keeps a line for each of a sensor's own edges, up to four. It goes by the edge's value, so a changed attribute needs no notice. That takes 56 bytes a sensor, and only where it is used.

| A count of 25,000 air monitors twice a second, ns a sensor | Before | After |
|---|--:|--:|
| One threshold | 21 | 25 |
| Own bounds, of 19 values | 434 | 149 |
| Own bounds that nearly all differ | 658 | 136 |
| A list of 24 thresholds | 35 | 60 |
| A new threshold every time | 221 | 300 |

That is one thread on a virtual clock, on a busy machine, one run each. The code of the first row and the last two did not change, so they show the noise. **Own bounds are three to five times cheaper, and still about six times a plain count.** Half of what is left is fetching and reading the attribute, which a column of numbers would remove.

## Not built

| Idea | Why not |
|---|---|
| Cheaper thresholds past the 64th | In the last row above, looking up takes a seventh. Most of the rest makes and checks each sensor's sketch, at over 100 full chances a life. It would need a looser bound on their error. |
| Giving a threshold a column only when it is asked again | A slider would then leave the columns to others. But the first query of every usual threshold would make the sketches' pages, at 112 bytes a sensor. |
| A shorter span for a line that strays | In a quarter of the city, strays grew to 42% of the forecasts made outside the cache. That bounds the gain at about 3% of the query threads, and it would change stated chances just before the planner's figures were taken. |
| Sending without a copy | On loopback the kernel copies anyway, and lent pages cannot be used again until the reader has them. |
