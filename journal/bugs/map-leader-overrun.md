# The map's leader could be overrun at 1,000 servers

**How it showed.** By measurement; no failure was seen. One round of quality surveys could queue 0.6 to 2 GB at the leader. With one or two zones, a round of planning that changed nothing took 0.6 to 1.2 s of each second.

**Causes.** Each caller was sent every shard's sums, all at once. And for each group that had two copies in a zone, the balancer searched all servers for a better one.

**Fix.** The leader adds the sums up by kind, encodes each round once, and hands rounds out at 64 MB a second. The balancer looks at three servers of each zone, which is enough to tell whether a search can succeed.

**Tests.** `SurveysTest` counts the bytes when all of 34 servers ask: 1.58 MB without the pooling, against a limit of 0.5 MB. `BalancerTest` counts what a quiet round on 900 servers allocates: without the fix, nearly ten times as much with one or two zones as with three.
The pacing has no test of its own.

**Checked.** An independent check read the fix and found no hole. It aimed no test at it. [600 simulated servers](../thousand-machines.md) ran with it, but computing takes no time there, and they had no zones.

**Cost.** When a thousand servers ask at once, the last waits about 4 s.
