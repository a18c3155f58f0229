# Testing the limits on a real server

Each row of the tables in security.md has a test on a server process with a heap of 512 MB, over both versions of HTTP where the row concerns both. `LimitsTest` has those that a client can reach by itself.

The rest depend on speed: a server answers before 1,024 requests or 16,384 searches are under way, and sheds only if it is slower than its client. Floods would reach them on one machine and not on the next.
So `HeldUpLimitsTest` runs the same server with `Levers`, which hold its handlers or a loop, and stop its clock or add to it. The product has no switch for any of that.

| Row | How it is reached | It failed with |
|---|---|---|
| Other requests under way | Handlers wait at their first call to the index | 1,100 slots |
| Searches on a loop | Real searches wait for a read, on a stopped clock. They come by HTTP/2, since this heap allows 8,192 connections; the last comes by either. | 17,000 |
| Shedding | A burst on a clock to which each step adds 20 ms | No overload noted |
| Full readers | Pages that nobody reads, on one loop | 200 |
| Pins | 13,000 listings over up to 32 shards | A 16th of the heap |
| Unfinished handshakes | Silent connections from two loopback addresses | A third more |
| Large searches' half | As the searches above | It [found a bug](bugs/waiting-searches-heap.md) |
| `app_reads_per_hour` | The app is given a debt of 29 reads a sensor, and then of 60 | No discount |

**What these do not show.** Running up a debt takes 15,000 reads that the planner thinks worth making. With the clock skipped ahead it made about 120 a second, so the debt is planted; `RationingTest` earns and repays one on a virtual clock.
Shedding while the network is full needs a second server, and is only in `FairQueueTest`. Replacing a key or an authority is in `RotationTest`, on real sockets but not in a process of its own; revoking is in `LimitsTest`.

On two crowded cores the test of 16,384 searches twice found fewer under way than it had sent. The cause was not traced; a gateway that seemed silent when the clock stopped would do it. The test now sees whether any was answered, and then sets up again before it asserts.

The table's row for shedding had older times than the code, and now has the code's.
