# Sharing packets and fsyncs

After [the first pass at background work](background-work.md), two million sensors on three servers still took 1.3 cores outside the query threads at 3,000 queries a second, and over 2 at 12,000.
The aim was 0.5. **We miss it by far.** At 12,000 a second, background work fell by 14% and the packets between servers by 31%. At 3,000 the packets fell by 18%, and the gain in CPU is within the noise.

## Method

Two trials ran side by side on an otherwise idle 32-core machine. Each had 12 cores for its three servers, and 4 for its load and field. They shared a disk.

```sh
bin/harbinger trial scenarios/harborline-peak.yaml --traces traces --seed 5113 --fit quick --pin 0-3,4-7,8-11 \
  --client-threads 4 --sample 50 --jvm=-Xmx3g --rate 8000 --warm-up 28s --duration 1s --then 12000:9,3000:9 --out runs/a
```

Each thread's time and wake-ups come from `/proc/PID/task`. *Background* is every thread but `query` and the compilers, so it includes the collector. *Packets* are the TCP segments with data that servers sent one another, from `ss -ti`.
Like runs differed by up to 40%, so only the two sides of one pair compare. The query threads, whose code hardly changed, show each side's speed. **There are only one or two pairs for each figure.**
A cluster this young keeps its gateways full, and its compilers are still at work. The second pair had 8 s of warm-up, and the third 10 s.

| Before → after | Background cores | `query` | `loop` | `network` | `sync` | Packets a second | Wake-ups of those three | No-wait p99, ms |
|---|---|---|---|---|---|---|---|---|
| 12,000 a second, first pair (a busy host) | 2.85 → 2.50 | 4.92 → 4.67 | 1.49 → 1.42 | 0.70 → 0.52 | 0.16 → 0.11 | | 5,960 → 5,490 | 28 → 33 |
| 12,000, second pair | **2.49 → 2.14** | 4.26 → 4.17 | 1.34 → 1.25 | 0.56 → 0.39 | 0.13 → 0.09 | **3,260 → 2,240** | 7,580 → 6,250 | 7.0 → 7.7 |
| 3,000, first pair | 1.83 → 1.60 | 1.63 → 1.55 | 0.97 → 0.90 | 0.40 → 0.30 | 0.11 → 0.08 | | 6,200 → 5,310 | 4.9 → 4.6 |
| 3,000, second pair | 1.28 → 1.27 | 1.15 → 1.22 | 0.68 → 0.70 | 0.30 → 0.26 | 0.08 → 0.07 | 2,070 → 1,690 | 5,760 → 5,200 | 3.9 → 4.1 |
| Third pair: five servers of two cores, five voters, 600,000 sensors, 3,000 a second | 1.25 → 1.17 | 0.87 → 0.88 | 0.57 → 0.58 | 0.43 → 0.35 | 0.10 → 0.08 | 3,730 → 2,680 | 7,740 → 6,320 | 4.0 → 4.1 |

The first pair has no packets because our count then included some of the apps' connections. Registering the city took as long as before: 67.5 → 69.0 s and 39.9 → 41.3 s.

**The tail did not improve.** We had believed that background work made it. Another measurement traced it to busy connections gathering on one query loop.

## What changed

| Change | Why |
|---|---|
| `Cork` holds a loop's frames until the loop is idle | Each frame woke the network's thread, so a beat's entries and each shard's gossip left separately. The cork that we had dropped earlier waited for all loops. This one waits only for its own. |
| The log's write starts at the end of a loop's turn | The first record of a batch had an fsync to itself, and the batch's acknowledgements left in two packets. |
| Asks go one way, and one call at a time watches each leader | Every batch had a receipt, which went back on the other connection and so could share no packet. A leader's death now also ends the asks that it had already received. |
| Replies leave from the shard's loop | They share a packet with the notice of the commit that they waited for. |
| A search that may wait tries its lease again for up to 16 ms | An unapplied entry near it had sent it into a round of two to eight packets. |
| Planning and the followers' study run halfway between beats | They had run in the middle of commits. We could show no gain in the tail. |
| A follower studies as few as one in eight samples of a place that it knows well | Its study was 9% of the loops' time. |

We had no time to run each change by itself. By the thread that it acts on, the log's change gave the 0.04 to 0.05 cores of `sync` at 12,000 a second. The four about messages together gave the 0.17 of `network`.
All of them have a part in the 0.08 of `loop`.

## Does it cost quality?

Replays of a quarter of `harborline-day` (10,000 sensors) for three hours from 09:00, with `--effort quick`. These are the means of seeds 101 to 105.

| | Before | After |
|---|---|---|
| Contacts a sensor-hour, each seed | 4.30, 4.32, 4.37, 4.34, 4.23 | 4.29, 4.31, 4.40, 4.32, 4.24 |
| Bays: missed; false, % | 3.65; 2.08 | 3.63; 2.07 |
| Docks | 1.01; 0.70 | 1.03; 0.71 |
| Air | 0.33; 0.38 | 0.34; 0.39 |
| Rivers | 0.28; 0.20 | 0.25; 0.20 |
| Rivers' `tails`, each seed (the limit is 1.5) | 0.93, 0.98, 1.03, 1.30, 1.48 | 1.06, 1.02, 1.10, 0.74, **1.54** |
| Median of the queries that waited, ms | 293 | 293 |

On real servers that median was 0 to 44 ms higher afterwards. But with full gateways it is unstable: one build gave 388 ms and 458 at one rate, and its variant with one loop gave 816.

`LongGatewayOutageTest` began to fail with these changes, at 1.39 times the usual reads against a limit of 1.25. It has one server, so we suspected the planner's new timing. That was wrong.
On later code the test passes with that timing, and fails without it. In the old code too, one hour's reads range from 4 to 11 a dock with no outage, as the price wanders.
So the test's verdict follows any change of timing. We left the test as it is. Our few runs cannot rule out a small real effect of the outage.

## Where the rest goes

The loops' 1.19 cores at 12,000 a second had 0.31 of planning, of which 0.14 was the study of demand, and 0.19 of asks, proposals and the followers' study. The rest was applying and Raft.
In a smaller city we could see more. Applying was 19% of the loops' time, and half of that was learning. Ticks and sending heartbeats were 4%. Over all background threads, no Java method had over 1.3%, and calls through interfaces had 4%.

So nothing large is left to remove. About 120 shards each do a little work many times a second, on three replicas, and we think that each time they find the caches cold. Reaching 0.5 cores would need fewer and larger groups,
or followers that do not learn and study for themselves.

## Tried and dropped

| Option | Result |
|---|---|
| One loop for four cores | 2.15 → 1.97 cores at 12,000 a second, but that side's query threads were 7% quicker too; 1.43 → 1.40 at 3,000. Registering took 59 s against 44. |
| A beat of 50 ms, with one loop | 2.20 → 2.10 and 1.29 → 1.15, or 3% and 6% relative to the query threads. That is too little for a longer wait in every wave of reads. |
| No limit on what the optimising compiler takes of the plumbing | One run of 800,000 sensors gave 1.12 cores after 45 s, against 0.80 and 1.05, with the compiler twice as busy. It needs a longer run to judge. |
| Answering a no-wait search at once, with the sensors of an unapplied entry unchecked | Not built. It would remove nearly all rounds, but a healthy cluster would hide readings, and all the bays of a car park that share one position would be hidden together. |
| Letting a leader ignore its own uncommitted entries | Not built, because it is unsafe. A new leader may commit the old one's entries without asking it (`LeaseGrants`). |
| No notice of a commit that has only charges | Not built. Followers choose what to wait for by those charges. |
| A queue of due times for `Rounds` | Not built. The sweep is under 1% of the loops' time. Four fifths of the looks' time goes to sensors that are in demand, which a queue would visit as well. |
| Later receipts to gateways | Not built. We estimate 0.035 cores and up to a third of the packets to gateways, but the protocol promises gateways a receipt within 500 ms. |

## Pushes

With `uplinks: {share: 1, every: 97s}` the city pushes 20,000 true values a second. The servers had heaps of 4 GB. They kept up: at the end of each spell, readings were acknowledged under 0.3 s after they arrived.

| Queries a second | Background cores | `query` | `loop` | `network` | No-wait p99, ms |
|---|---|---|---|---|---|
| 3,000 | 1.96 | 1.37 | 1.12 | 0.32 | 5.3 |
| 3,000, with sampled audits | 1.83 | 1.30 | 1.04 | 0.31 | 5.0 |
| 12,000 | 3.09 | 4.59 | 1.80 | 0.56 | **13.2** |
| 12,000, with sampled audits | 3.01 | 4.55 | 1.76 | 0.55 | **15.2** |

So pushes add roughly 0.7 to 0.9 cores. Queries stay inside their bounds at the scenario's own rate, and not at four times that.

Applying a push takes about 9 µs on each replica. In a small city the largest part, a quarter, was the leader's audit of its error books, which makes two new forecasts.
We tried auditing only a sample of the sensors on which under a tenth of an answer had rested, with weights that keep the books unbiased (the commit "Try auditing only a sample of the pushes on which little has rested").
In the whole city that saved under 2% of the loops' time relative to the query threads, probably because most of its sensors are in no answer between two pushes. On four seeds of a small day with uplinks, contacts went from 2.79 to 2.81,
and the bays' missed matches from 3.14% to 3.20%. We dropped it.

One change stayed, and was not timed by itself. Commands that wait in the log together were parsed again after each earlier one was applied, and `ParsedCommands` now parses each once.

## Next

1. Merge the pushes of different servers into one entry at the leader.
2. Thin the leader's samples of busy places too. That might save 0.13 cores, but it changes the controller's estimates, so it needs whole days to check.
3. Time the compiler's limit on a server that has run for ten minutes.
