# The slowest requests

After a pause the no-wait p99 over 10 s was 282 ms, and after a kill 565 ms, against a goal of 250. A bulk load took it
to 155 to 296 ms. Later figures are in [the earlier timings](earlier-timings.md#throughput). Runs here are `trial`
on a 330,000-sensor cut of the peak at 3,000 queries a second. "Quiet" means three cores for each server and nothing else
on them; "busy" means 21 shared cores at a load average of 50 to 70, which shows only the direction.

## A pause: every query spent the same patience

A silent leader is replaced after about a second. Each query in that second waited its own 200 ms for a confirmation, and
then the client waited 75 ms more for a second server that was waiting too.

| Option | Why, or why not |
|---|---|
| Shorter patience | A long collector pause would make answers incomplete that are whole today. |
| Elect after 300 ms of unanswered reads | It shortens the second, but an overloaded network would then elect without end, and each election forgets the verified readings. Not built. |
| Ask the others as soon as the own replica is slow | When the leader stalls they are just as slow, so it triples the work at the worst moment. Not built. |
| **Count the patience from when the replica stalled** | Only the first 200 ms of queries wait. It costs two clock reads a round. |

A replica that gives up now also asks the other two, because it may be the only one that lags. They refuse at once if they
have stalled too, so nobody makes the rows twice, and a server that has left a request unanswered is not waited for.
The p99 went from 303 to 142 ms (busy), and was 119 ms quiet. There are more incomplete answers than before for the
same second without a leader (735 against 656, busy), since a query near its end no longer waits long enough to be saved.

## A kill: it was the return that hurt

We had blamed the kill. A timeline showed that it costs one half-second with a p99 of 113 ms. The slow answers, and the
incomplete ones up to 16.5 s later, came from the restarted process: the client gave it a third of the queries as soon as it
answered a health check, and the controller gave it leaderships, while it still ran interpreted code.

It now leads nothing for 30 s, and the client raises its share over four times as long as it was away. That ended the
incomplete answers (0, quiet), but the p99 was still 637 ms. The cold server kept falling silent for 100 ms, each
relapse counted as a new and short absence, and so the ramp shrank to 0.4 s. It now outlives a relapse, and a slow request to a
cold server is hedged outside the ration. The return then cost nothing over 135 ms in two runs. What is left is the half-second
of the kill itself, in which the median was 155 and 380 ms on shared cores. We did not trace that.

## A stop

A process that is told to stop used to end like one that is killed. Now it hands over first. It asks not to be given
a group through the flag that a gated follower already sets, so leaders and `status` needed no new rule. Three servers with
100,000 sensors and 1,000 queries a second were restarted in turn, once on each commit (busy):

| | Incomplete, of 89,439 | No-wait p99 over the 90 s | A stop took |
|---|---|---|---|
| `8c78ad0` | 250 | 288 ms | 0.4 to 0.6 s |
| `e363915` | 0 | 37 ms | 1.8 to 2.0 s |

## What holds a loop

A read waits for its replica to apply what is committed, and so for whatever else its loop is doing. CPU time for one step:

| Step | Median | Most |
|---|---|---|
| Capturing a shard for a snapshot | 1.0 ms | 14 ms |
| Capturing a directory partition | 1.5 ms | 12 ms |
| Placing up to 1,000 sensors (those over 2 ms) | 4.2 ms | 19 ms |
| A split's Seal, Adopt and Drop | 22, 35 and 30 ms | 73, 115 and 108 ms |

So snapshots needed nothing. For splits we first thought of dropping the range in place, by marking its slots as removed. But a search
that had read the old range just before would then miss them, which is a wrong answer. Instead each copy is made in the
background, and the driver polls for it. What the parent keeps is built from the Seal on, and follows the contacts as a tidying
does. Any other command abandons it, and Drop then copies on the loop as before, so in a bulk load that step still shows.

**We could not show that this helped.** Before it, two splits took the p99 of their 10 s from 6.0 ms to 19 and 8.3 (quiet). All
runs after it shared their cores, and gave 16 to 134 ms against 5.0 and 26. The work has left the loop, but a split also brings
a new leader, cold caches and code that has not been compiled, and we did not separate those.

A bulk load queued four calls of 10,000 rows on the loops. One run tried other sizes, four calls at a time for 9 s each (busy;
108 ms without a load):

| Rows in a call | No-wait p99 | Not whole | Rows a second |
|---|---|---|---|
| 10,000 (the first load, on cold code) | 522 ms | 622 | 15,000 |
| 2,000 | 163 ms | 102 | 23,000 |
| 10,000 | 378 ms | 523 | 32,000 |
| 500 | 76 ms | 0 | 12,000 |

The server now cuts each call into slices of 700 rows for each server in the cluster. It grows with the cluster because a
slice waits for its slowest shard, and with hundreds of shards one of them is always being split. It has a price:
registering 330,000 sensors took 30 and 35 s with slices against 28 and 25 s without, and about a tenth more CPU (load average 90 to 100).
A bulk load still shows in the p99, since nothing slows it down while queries are late.

## Cold servers

First traffic left groups without leaders on large clusters. The groups' loops run below the query threads, and on a new process
share the rest with the compiler, so they stalled for over a second everywhere at once. Followers then elected, and each new leader
had more to do. Raising the loops' priority would give up the reason for it, and a longer timeout would slow every real failover.
Instead the network's loop sends a stalled loop's pulses, and answers for its followers, for up to 10 s. It costs nothing until a loop is late.

Six new one-core servers, given 8,000 queries a second at once, which is far more than they can answer, logged 30 heartbeat timeouts before and 2
after. That is one run each, and the query path changed between them too.

The same answers keep a restarting server from being dropped while it loads. A restart is nearly all rebuilding columns from snapshots of rows, and
compiling the code that does so: 12 s and 8 to 12 s of CPU for two million sensors. Three settings of the compiler changed nothing that we could tell from noise. A
snapshot of the columns themselves would be the real cure, and is a new format.

## At 20,000 a second

At 8fe009a three servers used 10.9 of their 12 cores for that rate, so two could not carry it, and a split or a bulk load tipped them into shedding. No change
to failover can mend that. At 8,000 a second (9050210) they still used 7.4, so much of the cost does not depend on the queries.

There, 590 of 341,450 no-wait queries took over 100 ms. 546 of them came in the first second of the pause or the cut. By their times, they are those for the lost server's shards, which wait
out the 200 ms of patience and a second opinion. 29 came as the kill began. The other 15 took at most 114 ms, around the split, the start of the bulk load, the restart and the end, and we did not
trace them. In the simulation, where work takes no time, a split and a bulk load leave the p99 at 1.4 ms, so their 36 and 52 ms are CPU time or waits for it. The client's hedge went from
100 to 70 ms, since a server that is cut off answers health checks, and a third of the first 200 ms of queries then waited just over 100.

## Two small faults

**`servers recover` left a group out.** Our guess had been right in outline. The survivor's log of the map ended in a split's last step, which no
cache had seen; the first look used the cache, the second saw the new entry, and the group counted as changed. The
revived map is now read first, and a group that changes or loses its leader between the looks gets another round.

**`not-worth-a-read` under `confidence=1`.** The sensor had been read by the dead leader, so nobody could vouch for the
reading, and it was still in the rest that follows each read. We kept the rest and corrected the reason to `budget`.
