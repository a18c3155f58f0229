# Any threshold at about the same cost

*[Cached chances with a bound on their error](bounded-chances.md) has replaced most of this design.*

## The problem

A shard cached each sensor's chance at its eight busiest edges, as one line in one word. Any other edge was worked out in full for every row, under a lock.
For 455 rows that took 250 to 340 µs, against 5 from the cache. On `peak-scattered`, where users pick their own thresholds, a core answered under half as many queries.

A chance is not a formula that a query could evaluate cheaply. It is a mixture of logistics at two ages, then the onset, up to four courses of a district, a guard, a hedge
and the calibrator. The models keep changing, so the cache treats all that as a black box that falls as the edge rises.

## What is built

Each sensor has a `Sketch`: its log odds at a few edges, at two times.

- A sketch starts with only the edges that were asked about, and those are exact.
- Once a sensor has been asked about more than twelve, its sketch is *traced*. It tries 32 points, each halving the gap where the chance falls most, and keeps the best 16.
  Any edge is then a straight line between two points, on an axis that is logarithmic away from the last value.
- While a whole shard has been asked about six edges at most, its rows share that list (`FewEdgesTable`). Otherwise each row has its own points (`AnyEdgeTable`).
  A table that is wider than the last hour needed is dropped.
- An unsure sketch is checked every 20 s at one or two points, and made again only if it has drifted by 0.01. Before, an unsure line was always made again.
- A sketch with many points goes back to the asked edges if it lay unused, or if it will last only seconds, as when its district turns.

A row is read with no lock, under a sequence number in its header. Both edges of a range are read under the same number.

## What was tried

In µs of one thread for 455 rows, with 100,000 sensors that are each asked twice a second. The machine was at a load of 30 to 50 on 32 cores, and unchanged code
differed by a factor of two between spells, so only large steps mean anything. "Look-ups" stops the clock, so that no sketch runs out. Each line adds one change to the line above.

| | Usual: look-ups | Usual: in all | Any threshold: look-ups | Any: in all |
|---|--:|--:|--:|--:|
| The edge cache | 5 to 7 | 12 to 16 | 250 to 340 | the same |
| Each row has its own points, always | 18 | 30 to 34 | 19 to 21 | 205 to 212 |
| No branch at the end of a look-up | 14 to 16 | | 22 | |
| A curve keeps each knot's weights and scales for all edges | | 27 | | 157 |
| Rows share a few edges; unsure sketches are checked | 7 to 8 | 14 to 15 | 23 | 75 to 79 |

The last line has two changes. Shared edges touch only the usual columns, so the gain for any threshold is the check's alone. The gain in usual look-ups is the shared edges' alone.

**The wrong guess** was that a search among a row's own points would cost 5 ns. It is about 120 instructions in one chain, against 35, and made the usual thresholds three times as slow.
That design is in the commit "Keep a sketch of each sensor's distribution in place of the edge cache". A second wrong guess was 60 ns for one full chance. It took about 400.

**Counting the widest table for every sensor** against the heap was tried and taken back. It cut what a server of docks could hold by a third, and `HeapGuardTest` caught that.
A shard now counts 64 bytes a sensor, or what its tables really take if that is more.

These were reasoned about and not built:

| Design | Why not |
|---|---|
| A fixed grid around the last value | In a storm the distribution has a second, narrow peak far from that value, and it would fall between two points |
| Always tracing | A sensor that is asked once in four minutes would pay 64 chances for one |
| More columns of edges | It fits 40 listed thresholds, and no slider |

## Quality

Against the full forecast, in calm and two minutes into a storm, a look-up was off by 0.0001 to 0.0013 on average and by 0.018 at worst. The sum of the small risks was within 2.1%.

Six hours of `harborline-day` on one seed, with quickly trained models, before and after. The second half has the queries of `peak-scattered`.

| | Contacts an hour | Missed, % | False, % | Calibration | Tails |
|---|--:|--:|--:|--:|--:|
| Air | 4.95, 4.70 | 0.60, 0.61 | 0.64, 0.66 | .007, .008 | 0.72, 0.77 |
| Docks | 3.98, 3.96 | 0.80, 0.82 | 0.69, 0.69 | .006, .007 | 0.44, 0.45 |
| Bays | 2.57, 2.52 | 1.72, 1.73 | 1.14, 1.13 | .005, .004 | 1.15, 1.11 |
| Rivers | 4.74, 4.70 | 0.10, 0.11 | 0.14, 0.14 | .009, .012 | 0.33, 0.36 |
| Scattered air | 3.87, 4.03 | 0.25, 0.27 | 0.41, 0.40 | .013, .004 | 0.62, 0.53 |
| Scattered docks | 7.13, 6.94 | 1.14, 1.16 | 0.81, 0.82 | .003, .004 | 0.72, 0.65 |
| Scattered rivers | 5.55, 5.38 | 0.23, 0.22 | 0.29, 0.32 | .013, .007 | 0.33, 0.33 |

One seed cannot tell differences this small from luck.

## Memory

| Bytes a sensor | Two states | Up to six edges | Any edge |
|---|--:|--:|--:|
| The edge cache | 8 | 8 to 48 | 64 |
| Sketches for now | 16 | 16 to 32 | 112 |
| Sketches for later, if a shard is asked | 16 | 16 to 56 | 176 |

## On real servers, the target was missed

Half the city (a million sensors) on three servers of two cores, at 5,000 queries a second in JSON, for 20 s after a warm-up of 40 s. The edge cache (abb85e40) and the sketches (7107b80d) ran in turn on an
otherwise idle 32-core machine. A cell has the three runs.

| | Edge cache | Sketches |
|---|--:|--:|
| `harborline-peak`, queries a core-second | 2,021; 1,988; 2,088 | 1,715; 1,708; 1,831 |
| `peak-scattered` | 1,137; 1,145; 1,233 | 1,156; 1,093; 1,161 |
| **Scattered over peak** (target: 70%) | 56%; 58%; 59% | **67%; 64%; 63%** |
| Scattered, no-wait p99 in ms | 253; 277; 136 | 126; 361; 205 |
| Scattered, failed of about 100,000 | 0; 0; 0 | **0; 529; 2,143** |
| Bytes a sensor, peak | 496; 496; 495 | 506; 507; 506 |
| Bytes a sensor, scattered | 532; 531; 530 | 553; 554; 551 |

**The two columns are not a fair pair.** The scenarios of a run shared the machine, on their own cores. The sketches' runs also had a third trial beside them, about later times, which the older commit cannot run.
Other work lies between the commits too. So the ratio within a column holds, but this neither shows nor rules out that the usual thresholds got slower, or that scattered ones got faster.

The stage alone gained fourfold, and the servers show far less. No profile was taken, so these are guesses, in the order in which to check them:

1. **Reaching a traced sketch is costly.** After each reading a sensor takes 13 misses under one of only eight locks a shard, and then 64 chances, and more in a continuous value's first two minutes.
   A 40 s warm-up may not have got past the first round of that. A shard that is asked about many edges could trace at a sensor's second miss.
2. **A full chance takes about 400 ns,** as one chain of logarithms and exponentials. Working on all of a sketch's points at once would overlap those chains.
3. **`peak-scattered` differs in more than thresholds.** Its places are spread out, which costs tiles, and it makes about 30% more contacts.

An independent check found sketches of continuous values up to 0.12 from the full forecast, at the very top of the kind's range and just after a reading. That was not followed up.
