# Pushed readings

## The problem

Most real sensors send their readings by themselves. Harbinger could take none, so no fleet that was tried could connect, and every
reading had to be paid for. A rough trial had shown that uplinks each quarter of an hour would cut our reads by 44%.

## First, an observation of its own

A push is a fourth way for a sensor to speak, after a fresh answer, a stored sample and a report. The code for those three had grown by
patches. "Out of service" had no column: its time was kept, negated, where a reading's tick goes, and an unknown age was written as ten
years before the arrival. Five numbered sets of rules were interleaved in one class. A fourth source could not be added to that safely.

Now each source is turned into an `Observation`, which has a value or "out of service", a date and a `TimeInterval`. `Observations`
orders any of them against what is known. The table has a column for the interval of the last "out of service", and that column follows a
sensor to another shard, where it used to be lost.

**Old logs.** Two ways were weighed.

- One implementation, with a test of the rules' number at each difference. That is what there was, and the reason that it was hard to read.
  The ten-year number is also decoded against the clock of each entry, which an interval cannot copy exactly once a clock has been set back.
- A frozen copy for the released rules, `ReleasedReadings`, which converts between its one number and the interval without loss. This was
  chosen. It costs 290 lines that nobody needs to read or may change.

`ServiceOrderTest` plays 9,000 random answers and reports under the last release's rules and the new ones, and compares the sensor after each.

**The column is a map,** since few sensors are out of service at once. Two dense columns would cost 16 bytes for every sensor of a shard
as soon as one was.

## An independent check

**What held,** on real processes. Two clients made 1,025 pushes while each of three servers was killed and then paused. They repeated them after timeouts, replayed older ones, and changed the sensor in between.
Each lookup showed the newest value under a higher `seq`. An app's key, another gateway's key and a revoked key pushed nothing, and a push key could do nothing else. A push from before a move was dropped, and `seq` rose across a restore.
Bad lines were refused one by one with their cause: a quoted, null or infinite value, a time with no zone, a number for a time, and a member given twice. A byte order mark and CRLF were read. 158 more pushes held while their kind was split and the map's leader paused. After a forced recovery the push key was refused, and `seq` rose.

**The first value after a restore was lost** if its sensor was out of service. It was acknowledged as `unchanged`, and the sensor stayed unchecked until its second push. A restore made the time of every "out of service" unknown, so no value could be shown to be later.
That happened in a running cluster too, and again when a gateway was resumed. The time is now "no later than the restore". A value from before that still gives way, since it may be a replay. A forced recovery lost the first value in the same way, and now keeps such a bound too. A sensor that it must place again got one only later (`LocalRecoveryTest`).

**A repeat followed its id to another place.** A push dated 4 s ahead was taken, the sensor was removed and registered elsewhere, and the repeat was then dated by its second arrival. It was a predicted match at the new place.
A tombstone now keeps the time of the last push, but only while that is in the future. Keeping it always would drop the replays that refill a sensor which is restored, or registered again in the same place.

`PushesAcrossLivesTest` has both.

## Numbering a push

A probe gets its number when it is charged, and an arm has the 63 after that. An outside check joins those numbers to the gateway's log,
so they cannot be changed afterwards. A push that takes the next free number while a probe is out would leave that probe's answer with a
lower one, which could never be shown.

| Option | Why not |
|---|---|
| Refuse the push until the charge closes | A request of a thousand readings would often meet an open charge, and wait for seconds. A charge whose gateway died stays open for days. |
| Have every charge leave a gap for pushes | It makes every sensor's numbers sparse and larger, and any gap can run out. |
| Always show the push, and renumber the probe | A waiting query loses its verification whenever a push meets its probe. |
| **Take the push into the forecast at once, and number it when the probe has ended** | Chosen. It needs one bit, since the value and its time are the last in the model. |

Waiting is bounded at 15 s for a probe. An answer or report that then finds its number passed is taken like a push, if it is later.
So no promise rests on the waiting, and the leader can end it by the wall clock. It does so in an entry that names the sensors. A first
design had replicas end it as any entry's tick passed, but a replica keeps its lease for places that an entry does not name, and `seq`
could then have fallen between two servers.

The stored `last_seq` is the highest number of either sort, so tombstones, backups and recoveries needed no change. Their floor is the wall
clock in microseconds, and a sensor can push only once a millisecond.

`taken_at` is required. Stamping a push on arrival would make every repeat a new reading, and let an old one replace a newer.

## What the burn found

The checker works out from the seed what each sensor sent, and holds later answers to each acknowledged push. The unit tests had all passed.

| Seed | What happened | Cure |
|---|---|---|
| 15000007, 15000004 | A gateway was paused for 40 s with an answer. The only time in an answer's entry is that of its probe, so a later push looked like a date from a wrong clock, and was replaced. | The sensor's last push also counts as a time that has come. |
| 15000004, 15000012 | A report is dated 10 s early, to be safe. A push from just before it therefore seemed later. | A push must follow the time at which the report was made. |
| 15000004, 15000020 | After a suspend, a report's age was in doubt by up to two minutes. Letting the report win lost a push. Letting the push win, which was tried next, was wrong in another place. | If they differ and their order is unknown, neither is evidence. |
| 15000024 | A push waiting behind an arm made the evidence young while the old reading kept its tick. The planner added the two, and took the budget for spent for ever. | The old reading loses its tick. |
| 15000024 | A forecast is held to a reading of a moment ago, but was not held to a waiting push. | It is now. |
| 15000105 | A server was written off while a wave gathered, divided by its zero partitions, and halted. | The wave is tried again. |

One failure was the checker's: it held a forced recovery, which may lose writes, to a push from before it. Most of these needed a sensor
that both pushes and is armed, which is where more are likeliest to be.

## Learning from pushes

A push on a schedule is a fair sample. One that came because the value changed is not: training on those teaches that values always change.
A declared flag was considered, but most fleets would not set it, and many devices do both. So `UplinkSchedules` tells them apart by their
times. In its test over 97% of a periodic device's pushes count as samples, with 5% loss and 2% jitter. Under 0.1% do for a device that
sends each change at once, and under 5% for one that looks each period and sends the 30% that changed. Probes of such a device are still
learnt, since they test exactly the forecasts that were served.

Its silence is not yet taken as evidence, as an armed sensor's is. That is the next saving for parking fleets.

## Reads that pushes spare

A quarter of `day-uplinks` (10,000 sensors, 04:00 to noon, seed 12, recorded traces), in reads for each sensor and hour. Every sensor also
pushes four times an hour. Each row is one run.

| | Bays | Docks | Air | Rivers | City | Gates |
|---|--:|--:|--:|--:|--:|---|
| No uplinks | 3.01 | 4.53 | 5.15 | 4.75 | 3.57 | All pass |
| Uplinks, but the planner knows no schedule | 1.77 | 2.73 | 2.96 | 4.24 | 2.16 | All pass |
| Uplinks, and reads are skipped before one | 1.66 | 2.48 | 2.70 | 1.17 | 1.88 | Docks' false claims fail `quality`, 0.67% against 0.66% |
| The same, and the planner's poller gets them too | 1.78 | 2.59 | 2.93 | 1.18 | 2.01 | All pass |
| The best baseline with the same uplinks, `demand-cache` | 2.43 | 8.17 | 8.79 | 1.33 | 3.93 | Only `quality` is asked |

The reference poller gets the uplinks too, which makes its values 4.5% younger and the gate that much tighter. The planner aimed at a poller
without them, and so just missed. The second and fourth rows also have the storm's budget of reads, which was added in between.

- **The free readings alone** save 39%. Knowing their schedule saves another 7% at the same gates, nearly all of it in rivers. Their
  `max_age_s` equals the uplinks' period, so each was renewed 80 s before its next push. For bays, docks and air, the guess that skipping
  would matter much was wrong: what it saves there goes back into matching the better poller.
- **The whole of `day-uplinks`,** on its own seed and before the storm's budget, made 1.81: bays 1.68, docks 2.25, air 2.25 and rivers 1.43.
  Every gate passed. That is 55% of the 3.31 that version 0.2.0 made without uplinks, on other seeds. The baselines were tuned only on the quarter.

## Speed

Three servers with 240,000 sensors in about 85 shards shared two cores with the client and their compilers. So these are costs, and not limits.

The floor: a push is about 35 bytes of log and 75 of JSON. Parsing takes about 2 µs. Each of three replicas then has a handful of cache
misses, for the id, the row, the schedule and the model, or about 1.5 µs. That is 7 µs, or 0.14 cores at 20,000 a second.

| Change | 20,000 a second, 1,000 a request | 100 a request | 1,000 a second, one a request |
|---|---|---|---|
| First version | Fell behind, at 15,600 | | |
| Train on one push of a sensor in ten minutes | Kept up; 1.4 cores | Fell behind, at 18,500 | Fell behind, at 780 |
| And gather requests into waves | Kept up; 1.2 cores | Kept up; 1.2 cores | Just kept up; 1.3 cores |

Cores leave out the compilers, and the 0.2 of an idle cluster. With 5,000 a request it is 0.7, five times the floor.

- **Training** was four fifths of applying a push. Which push trains is decided by the time and the id, never by the value.
- **The rest is mostly the log's entries,** at about 0.4 ms each over three replicas, whatever they hold. A request of 1,000 random sensors
  makes 85 of them. So the next gain is in the cost of an entry, or in merging the entries of different servers at the leader.
- A fixed pause between waves was rejected. It would slow a client that sends one request after another, and has nothing to merge.
- A cache of each sensor's shard was not built. The directory's reads were about 1% of the samples, except for single readings.

Not measured: 20,000 a second beside the queries of `harborline-peak`, with two million sensors. That needs twelve idle cores, and was [done later](sharing-packets.md#pushes).

## What pushes cost, as first measured

These are the cores that three servers used together, less their compilers' and the 0.2 that they use when idle. They held 240,000
sensors in about 85 shards, answered no queries, and shared two cores with the Java client. Each row is one run.

| Readings a second | In each request | Cores | Median time to the reply |
|--:|--:|--:|--:|
| 20,000 | 5,000 | 0.7 | 98 ms |
| 20,000 | 1,000 | 1.2 | 79 ms |
| 20,000 | 100 | 1.2 | 271 ms |
| 1,000 | 1 | 1.3 | Over a second, since the cores were full |

By itself, a request of one reading took 9 ms, and one of 1,000 took 43 ms. `harbinger push` sent a file of 240,000 in 6 s.
While several requests are open, a server gathers their readings for up to 200 ms, so that they share log entries.

Three servers of four cores, with two million sensors, kept up with 20,000 readings a second beside the queries of `harborline-peak`. That is a `trial` with
`uplinks: {share: 1, every: 97s}` and the Java client, on an otherwise idle 32-core machine. Each cell has two clusters, which ran side by side and were timed for 9 s.

| Queries a second | Cores outside the query threads and compilers | p99 with `wait_ms=0` |
|--:|--:|--:|
| 3,000 | 2.0 and 1.8 | 5 ms in both |
| 12,000 | 3.1 and 3.0 | 13 and 15 ms, which misses the bound of 10 |

## What pushes save, as first measured

In the lab's `day-uplinks`, every sensor also pushes its value each quarter of an hour. The figures are our own reads for each sensor and hour,
without those four uplinks. Each is one replay of seed 12 on one server, and no promise was broken.

| | Bays | Docks | Air | Rivers | City | Gates |
|---|--:|--:|--:|--:|--:|---|
| `stress scenarios/day-uplinks.yaml` | 1.68 | 2.25 | 2.25 | 1.43 | **1.81** | All pass |
| A quarter of that city, from 04:00 to noon | 1.78 | 2.59 | 2.93 | 1.18 | 2.01 | All pass |
| The same without uplinks | 3.01 | 4.53 | 5.15 | 4.75 | 3.57 | All pass |
| The same with uplinks, by the best baseline | 2.43 | 8.17 | 8.79 | 1.33 | 3.93 | Only `quality` is asked |

The target is 60% of the reads without uplinks, and the quarter makes 56%. It has not been judged on five seeds.
