# One pass over each row

Finding, forecasting, labelling and encoding took 71 µs of a query's 153, and each stage walked the rows again. The plan was to put all that a query needs of a sensor in one line of
cache, to fuse the stages, and to write JSON with the Vector API. We hoped to halve the 71.

**The stages became 5% to 7% cheaper, so that hope is missed.** Compressing takes a little over half of its time, and two large sources of garbage are gone. Uncompressed answers are the same, byte for byte.
**No gain has yet been shown for the whole city on three replicas.** Our one timing of that used a build with [a bug of this work](#what-failed-and-wrong-guesses), and is void.

## How it was measured

`lab/micro/run city` plays the whole of `harborline-peak` in one thread. A core of the machine, a virtual AMD EPYC, ran the same code at anything from 33 to 60 ns a row, as its neighbours came and went.
So both builds ran in one process, each with its own class loader and city, and took turns every 200 queries. Stages that had not changed then agreed within about 3%.
Every sensor of that city has a reading, so an answer has 450 rows and 68 kB. The machine has no performance counters. We sampled with `perf`, and laid the samples over the compiled code.

## What the profile showed

- **The lines themselves were near their floor.** Loading the places cost about 5 ns a line, since that loop is short and many loads are under way at once.
- **The thin columns cost as much as the lines, for a third of the bytes.** Their loops were long, so the processor reached only one or two misses ahead. The largest single cost of a look-up was loading its page's *length*.
- **The rest is instructions.** By our count a candidate took about 600 in the encoder, and many of those were bounds checks, spills and moves of constants.

## What is built

- **The date of a sensor's evidence is in its line** (`Lines`), with whether it is stuck. It takes the place of the ledger, which has a column of its own, and a bound on the ledger takes the place of the line's lock.
  The tiles' versions already showed every write, so that lock was a second mechanism for the same thing. A sensor takes the same memory as before.
- **One loop without branches goes from the line to the row** (`Labeller`, `UsualSensors`). It takes every sensor for usual. Those that were not, or whose tile was written meanwhile, are then judged one by one by `Verdicts`, which holds all the rules.
- **Cached chances are gathered first and worked out afterwards** (`LineBatch`), for columns and sketches alike.
- **An index whose slots are in order counts them out,** and does not load them.
- **The encoder has one loop for usual rows** (`UsualRows`), and a plain writer for the others. Only rows with a reading get that reading's digits.
- **Gzip works from those digits** (`RowDeflater`). A member is a match of known length and then four bits a digit, so only ids are read back from the text.
- **A shared count is renewed as late as its last duration allows,** which for a quick one is after about 0.7 s and not 0.4.
- **A thread keeps its large scopes, and the encoder's order of rows.** Those were 29% of the 17 kB that a query allocated.

Finding and forecasting are still passes of their own. The planner must see every chance before any row is made, because a query that waits makes none.

## What each change gained by itself

| Change | Before | After | Unit |
|---|--:|--:|---|
| The evidence in the line, and one loop from line to row | 17.1 | 15.5 | µs of labelling |
| The same, for the planner's search for old evidence | 7.2 | 6.2 | µs of planning |
| The same, with the bound on the ledger in the line | 19.0 | 15.8 | µs of labelling |
| Slots that are counted out | 12.7 | 11.0 | µs of finding |
| Gathering chances first | 21.8 | 19.8 | µs of forecasting |
| One loop for usual rows, where a tenth have readings | 44.1 | 36.0 | ns a row, in the cache |
| The same, where all have | 52.5 | 46.7 | ns a row, in the cache |
| The same, in the city | 28.1; 32.2; 32.9 | 27.2; 32.1; 32.9 | µs of encoding |
| Gzip from the digits | 94 | 54 | µs on top of plain JSON |

The later renewal of counts and the kept scopes were not timed by themselves. We did not find why the encoder's gain is lost in the city.

All together, in µs a query, from 73177ca9 to the same with these changes:

| | Before | After |
|---|---|---|
| JSON, three runs | 99.5; 115.1; 117.1 | 92.2; 109.1; 110.0 |
| Gzip | 198 | 150 |
| GeoJSON; packed | 134; 104 | 120; 100 |
| `peak-scattered` | 139 | 127 |
| JSON with `-XX:UseAVX=2` | 132 | 124 |

**What it costs.** The city's gzip is 9% larger, at 15.8 kB against 14.5, since the old compressor also matched the leading digits of a value, such as the hour.
A row whose latitude or longitude differs in its tenths from its neighbours' is written by the plain writer, and so is a whole answer in which any id needs an escape. We did not time those.
A thread that has served large counts keeps up to 6 MB of scopes.

## Each stage beside its floor

In µs a query, in the first of those runs. The floors are the estimates of [the last attempt](rows.md#each-stage-beside-its-floor).

| Stage | Before | After | Floor | What stands between |
|---|--:|--:|--:|---|
| Find | 11.0 | 9.9 | 4 | The lines take about 4, the tree 3, and measuring the rest |
| Find and forecast for `top` | 8.9 | 8.5 | 3 | Chains of misses, each of 170 to 360 ns. About a quarter is forecasts made in full. |
| Forecast | 24.5 | 22.8 | 9 | About half is lines that have run out, in a cache that is 30 s old |
| Planner | 8.2 | 7.4 | 2 | Its tables of places, and a value for every row of a listing that may wait |
| Label | 16.9 | 14.4 | 8 | The loop itself takes 3.4, and the ids 4 |
| Encode | 28.1 | 27.2 | 12 | Instructions |
| Copy | 2.0 | 2.0 | 0 | |
| **In all** | **99.5** | **92.2** | **38** | |

## On real servers

After the fix there was time only for a fifth of the city: 400,000 sensors at the same density, on three servers of two cores, at 9,000 queries a second. Each run started from the same saved folders, and the builds took turns.
The cores were the servers' own, but the machine was busy. A run was timed for 10 s, after about 25 s of load, so **the servers were not fully warm.**

| | Before | After |
|---|---|---|
| Query threads, µs a query in JSON | 187; 198; 196 | 170; 150; 197 |
| The same with gzip | 241; 259; 249 | 203; 187; 230 |
| Gzip over JSON | 1.29; 1.31; 1.27 | 1.19; 1.24; 1.17 |
| All threads, µs a query in JSON | 325; 349; 343 | 315; 267; 463 |
| No-wait p99 in JSON, ms | 10; 7.3; 27 | 4.3; 4.8; 92 |
| Size in gzip, kB | 12.3; 12.1; 12.0 | 12.3; 12.7; 12.5 |

Gzip is cheaper in every run, and under the target of 1.3 times. In JSON the ranges overlap. No query failed while it was timed, though the last run failed 3% while it warmed up.
A second load of 300 queries a second was checked, and broke no promise. One of the new build's runs had 96 cases of the monotonic promise, where the checker wants 100.

## What failed, and wrong guesses

**The Vector API lost** (40cd0860). The trial turned a row's eight words into text with three byte shuffles and three compresses, and gave the same bytes. In ns a row, in the cache:

| | The old encoder | One plain loop | That loop on the Vector API |
|---|--:|--:|--:|
| AVX-512 | 53 | 45 | 43 |
| AVX2 | 64 | 59 | 809 |
| Before the optimising compiler has run | 676 | 874 | 87,635 |

AVX2 has no instruction to compress bytes, so Java does it lane by lane. With AVX-512 the gain is small because scaling the numbers is as much work as storing them, and the trial left that as it was.

- **We expected fusing to halve labelling.** It saved a tenth at first. The copies that it removed were within the nearest cache, and nearly free.
- **Moving the ledger out of the line cost 1.4 µs,** since each unchecked row fetched it for its reason. The bound in the line took that back.
- **Making the encoder's tests branch-free** added as many instructions as it removed. It gained 4% where few rows have readings.
- **We expected gzip from the digits to take 20 ns a row.** It takes 50 to 90. Its state is in fields, and each member costs about 90 instructions.
- **Scattered thresholds are not mended.** Over half of their forecasting makes lines again, at up to 40 edges a sensor, and most of that is the forecast's own exponentials and logarithms. The layout of a look-up cannot help there.

**Keeping scopes gave wrong answers, from 0b967185 until e47f3d4b.** A `top` search had always handed its scope back without having taken it away, which was harmless while a thread had only one.
With spares, that scope became both the current one and a spare, so two large searches could share it, and list or count each other's sensors. Our test tried the pool alone, and we had not run the index's search tests again.
The check of the promises on real servers found 227 to 277 violations of completeness in each of three runs. The faulty build also looked 16% quicker than the old one, partly because it lost a tenth of its rows.

## How it was checked

- The old and the new labeller ran the same 6,000 random searches, with writes between their stages, and gave the same 1.1 million rows and counts. At first 37 chances differed in their last digits.
  The old `top` forecast its whole scope again after a write, and the new one only what it looks at, which leaves other lines in the cache. With the caches made alike, none differed.
- The city's checksum of every answer's bytes is the same in JSON, GeoJSON and the packed form.
- `UsualSensorsTest` holds the loop to `Verdicts` under random writes, and `UsualRowsTest` holds the usual rows to the plain writer and gzip to the text. Between them they caught each of four bugs that we planted.
- `lab/micro/run jcstress -t SearchRaces` saw no forbidden outcome in 6 million races of its five cases with two threads, on x86. Three of those are new. The case with three threads was not run.
- Every planted bug of `PlantedBugTest` is still caught.

## What is next

1. **A listing that waits finds and forecasts its whole scope again** after each wave of reads.
2. **Rows that are held while an answer is sent** are still the largest part of what a query allocates.
3. **Encoding a column at a time** would put the scaling into vector instructions too. By a count of instructions it saves about 4 µs, and makes gzip cheaper still.
4. **The planner values every row of a listing that may wait,** though nearly all are too sure to matter. A first look at the chances alone should save 1 to 2 µs.
