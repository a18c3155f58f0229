# Speed peers

The goal was twice the best peer's queries per core, JSON against JSON. It is missed. At first Lucene did about three times
ours. The table is in [the results](earlier-timings.md#throughput).

## Making the peers strong

Sharing our HTTP server and encoder leaves only the index to differ. It also means that a faster encoder helps both
sides, and that to double a peer we would have to spend less on a whole query than half of its encoding and search.

Each store returns packed rows and leaves the exact circle test to the front. That avoids a protocol message for each
row in PostgreSQL, and a look-up for each row in Valkey. These choices came from reasoning, and the alternatives were not measured:
PostGIS's nearest-neighbour scan or SP-GiST, Lucene's distance query or whole-document updates, and Valkey's range
scans. Tuning the databases further cannot change which peer is best: at 3,000 queries a second their fronts alone
take 0.8 to 1.3 cores, about what Lucene takes in all, or more.

## What went wrong

All on the 330,000-sensor city.

| Seen | Cause | Change |
|---|---|---|
| Valkey failed 3,924 of 60,000 queries, with a median of 1.7 s | Probably its one server for each kind: the busiest took 0.5 cores, on a core that it shared | Four full copies. Nothing failed, at about the same cost: 1,449 queries a core-second before, 1,453 to 1,526 after. |
| One query in 60,000 to 90,000 failed on the peers | A verification query can be `top` with no circle, which the front refused | It is answered |
| The scan rejected a right row | It compared doubles by their bits, and JSON prints a longitude of minus zero as zero | Compare by value |
| At 6,000 a second, runs collapsed while the servers used under a third of their cores | Probably the load process, decoding 260 MB of JSON a second in a 1.5 GB heap on a busy machine | The table is at 3,000 |

## What the gap is

At 6,000 a second (commit c28f02f) Lucene did 4,444 queries a core-second. Harbinger did 1,940, in a run that failed
0.9% of its queries. Harbinger took 3.1 cores there and about 2.5 at half the rate, so most of its cost at the city's
load does not grow with queries: replication, contacts, planning and forecasts. The ratio should narrow at higher rates.
At full size and 20,000 a second it did narrow, to a little over half: docs/peers.md has the runs.

The load process is still the weak part. Decoding JSON is 59% of its CPU, and against one peer at 20,000 a second it fell behind
for good. We guessed that a cold start was the cause, but 15 s at a quarter of the rate did not cure it, on a host that was busier.

After the [second rebuild](query-path.md#the-figures) we do 0.8 times Lucene's queries for each core, each at its best rate. Lucene shares the quicker encoder and HTTP layer.
