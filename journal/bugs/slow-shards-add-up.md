# A search's waits for slow shards added up

**How it showed.** In run 6 of [the promise check](../promise-check.md), an independent check saw a count with `wait_ms=0` take 11.9 s on a server that was losing 30% of its packets, and was then cut off for 3 s (P27).
Five simulated servers with the same faults took up to 13 s.

**Cause.** The relay, the server's own replica and each look at the others had a limit of their own. [The limit on the whole](search-waits-at-each-look.md) held only for servers that fail their pings.

**Fix.** All looks together have 7.5 s past the wait, counted from the search's arrival at the first server. A look that begins later has 250 ms, which is enough for servers that are well.

**What failed first.** Loss alone, frames that were 1 to 5 s late, and a stalled loop did not repeat it: the servers then count as silent. It took the loss and the cut together.

**Test.** `SlowShardsTest` fails without the fix.

To rule out a limit that is simply too short, it first asked that one of its 600 answers be whole, and failed on another change. At 30% loss that was luck: six seeds had 0 to 53 whole answers.
It now asks that some search use all 7.5 s, which each of those seeds did, and that an answer be whole once the loss ends. Its limit, faults and seed are the same.
An independent check read that, and found it stricter against a short limit, and weaker in that it asks for no whole answer during the loss. `LossyNetworkTest` asks that of every answer at 10% loss, and is unchanged.

**Checked.** An independent check had one of five real servers lose 30% of its packets for 7 s and all of them for 3 s, five times over. Of 1,930 searches with `wait_ms=0` in that time, the slowest took 7.5 s, and no complete count was wrong.
All 258 that began 12 s or more after the faults were whole. The same was not run without the fix.

**Cost.** An answer that would have been whole more than 7.5 s after its wait may now be incomplete. The Java client gives up before that.
