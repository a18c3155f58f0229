# What a query pays for its rows

## The problem

Finding, forecasting, planning, labelling, encoding and copying took 170 µs of a query, and the aim was 60. [Tiles](tiles.md) had been built to get there, and [gained nothing in the whole city](speed-after-tiles.md).
The guess was cache misses.

**The aim is missed, and `harborline-peak` costs about what it did.** We found why tiles gained nothing, and removed them, which frees about 150 bytes a sensor. `peak-scattered`
became a quarter cheaper in these stages, through [a new cache of chances](bounded-chances.md).

## How it was measured

`lab/micro/run city` puts the whole city in one thread on a virtual clock, with its real traffic, models and planners, and the readings that those ask for. A checksum shows whether two builds give the same bytes.
On the old code it gave 160 to 175 µs, split among the stages much as a real server's profile was. It differs from a server in two ways: every sensor has a reading, so an answer has 68 kB and not 56,
and no query waits and looks again. The machine has no performance counters, so we counted instructions in the compiled code.

A busy machine's cores differ by a fifth. So builds ran at the same time and swapped cores three times a second. Differences under 5% are noise even so.

## The machine's limits

Measured on a virtual AMD EPYC at about 2.6 GHz, with all cores busy.

| | |
|---|--:|
| Instructions, at best | 8 a nanosecond |
| One dependent load from 512 kB, 4 MB and 512 MB | 19, 167 and 360 ns |
| Independent loads of random cache lines | 21 ns each |
| Copying cold runs of 1, 4 and 32 kB | 2.2, 3.9 and 6.5 GB a second |

So **a cold byte costs as much as two instructions.**

## Why tiles gained nothing

A candidate's kept text is about 120 bytes, which is worth 240 instructions, and a tile also brings the text of rows that are rejected or outside the circle. Spelling a whole candidate took 820 instructions, and
about half of those remain with kept text. In ns a row, of which 72% are candidates:

| Encoder | |
|---|--:|
| Spelling everything, as it was | 80 |
| Kept text in the processor's cache, with one copy a row | 39 |
| The same from memory, in runs of 140 rows; with a prefetching loop; in runs of 55 | 72; 77; 89 |

That is the best case for kept text, with no tile to find and none to rebuild. It wins only where the text stays in a cache, and on this machine a working set of 4 MB does not.

## But the rest is instructions, not misses

A listing of 1,100 to 3,000 docks costs 130 to 170 ns a row when it is asked again and again at one place, and 180 at random places. So with *no* cache miss, the mix's 450 rows take 60 to 75 µs. A predicted match
has nine numbers and an id between ten keys, which is 33 stores, each behind a bounds check. The other stages are 50 to 200 instructions each.

## What is built

- **No row is kept.** `Batch` copies 256 sensors at a time out of the table, a run of consecutive slots in one call. A table's line and a row have the same layout, so a second call puts them into `Rows`.
  If a write began meanwhile, the batch is copied again under each line's lock. `TileVersions` remains only to say which sensors must be forecast again.
- **`RowDigits`** turns the numbers of 64 rows into digits with vector instructions, so the encoder needs no tables.
- Ids are tested for escapes once for the whole answer. The planner looks for old evidence 64 sensors at a time. A `where` judges each shared array of attributes once.

## What each change gained by itself

| Change | Before | After | Unit |
|---|--:|--:|---|
| One test of all ids, and shorter paths for whole values and dates | 80 | 65 | ns a row, hot |
| Digits by multiplication, in place of 50 kB of tables | 65 | 78 | ns a row, hot |
| The same, in the whole city | 43.3 | 44.0 | µs of encoding |
| Those multiplications as vector instructions | 82 | 72 | µs for 1,142 hot rows; tables took 70 |
| Old evidence in bulk | 16 | 7 | ns a row of a waiting listing |
| `where`, with 24 different sets of attributes | 50 | 19 to 33 | ns a row |
| Labelling from the table, in place of tiles | 17 | 24 | ns a row, hot |
| No tiles, and the new cache, in a city of 200,000 | 219 | 188 | MB of live heap |

We chose vector digits because they are as quick as tables when hot, and tables lost 6 µs to cache misses in the city. The two were never timed against each other in the city.

## What did not pay, and wrong guesses

Only the first was committed (36979466). The rest were throwaway trials.

| Tried | Result |
|---|---|
| Prefetching loops for the chances, the dates of evidence and the ids | No gain. A line still took 40 ns, and our guess is that page walks, which hardly overlap, are the limit. |
| One shared array of slots for all tables that are in cell order | Finding took 17.9 µs, against 17.5 without. |
| Encoding in slices of 12 kB | No gain, hot or cold |
| Copying runs, in place of each row under its lock | No gain in the city. It stayed, since it is no more code. |
| The parallel collector; no safepoints in counted loops | 3% and nothing, on hot rows |
| The compressor's bits in local variables | No gain. It is about 170 ns a row, or 81 µs a query, which doubles these stages. |
| The packed form's cursor in a local variable | No gain that we could measure |

We expected vector digits to halve the encoder. They cut a number's conversion from 4 ns to 0.6, but scaling the numbers and storing them is five sixths of the work. Our first estimates of every loop were half of its real cost:
the compiled code has about twice the instructions that the source suggests, in bounds checks, spills and the collector's barriers.

## The result

Old (b4e76da3) and new ran side by side, three copies of each with two cores apiece, on an otherwise idle 32-core machine. The figures are µs a query, at one server's share of 40,000 a second, 40 s after the start.

| | Peak, old | Peak, new | Scattered, old | Scattered, new |
|---|--:|--:|--:|--:|
| All stages | 94; 92; 108 | **106; 104; 98** | 152; 149; 152 | **115; 122; 117** |
| The same at 12,000 a second | 109; 122; 117 | 111; 114; 109 | 204; 203; 203 | 152; 148; 145 |
| With gzip; packed (one run each) | 166; 82 | 170; 81 | | |

On the peak the new median is 11% higher at the higher rate and 5% lower at the lower, with ranges that overlap. Finding did not change and differs by 7% between those medians, so **we may have lost about 3%.**
On the busy machine, where memory is slower, a build without vector digits took 158 µs against 165.

Three real servers of four cores then ran each scenario once, with all other changes of the same days, in JSON by plain HTTP. Neither trial was let run to its check of the promises or its weighing of the heap.

| Queries a core-second (no-wait p99, ms; failed) | 24,000 a second | 30,000 | 40,000 |
|---|--:|--:|--:|
| `harborline-peak` | 2,810 (12; 21) | 3,068 (66; 0) | 3,120 (496; 9%) |
| `peak-scattered` | 2,423 (255; 8) and 2,427 (135; 0) | 2,847 (258; 0) | Half failed, probably because the trial's time limit ended the servers |

So scattered gets 86% to 93% of the peak's rate, against a target of 70%. No rate was inside the bound of 10 ms.

## Each stage beside its floor

In µs a query of the peak. A floor is the bytes that the stage must read at 4 GB a second, and a count of the instructions that it needs with no checks, at 8 a nanosecond. They are estimates.

| Stage | A real server at 30,000 | In one thread | Floor | What the floor is |
|---|--:|--:|--:|---|
| Find | 14 | 10 | 4 | 16 bytes and 30 instructions for each of 540 places |
| Find and forecast for `top` | 9 | 8 | 3 | About 25 dependent misses in 40% of queries |
| Forecast | 32 | 21 | 9 | 12 bytes and 30 instructions a row, and about 6 for lines that have run out |
| Planner | 12 | 7 | 2 | |
| Label | 24 | 19 | 8 | 50 bytes and 40 instructions a row |
| Encode | 45 | 37 | 12 | 250 instructions a candidate |
| Copy to a direct buffer | 1 | 2.5 | 0 | |
| **In all** | **137** | **104** | **38** | |

## How it was checked

- `WritesDuringSearchTest` makes 4,500 random writes between a search's forecasts and its labels, and compares each answer with a search that came afterwards.
- `PlantedBugTest` gives every listing of a simulated storm forecasts from long before, as if it had been preempted. The product keeps every promise. A build that ignores the tile versions has 163 wrong labels, and one that
  keeps a copy of the table breaks promise 5. On a calm minute the first of those was caught once or not at all, since few values cross an edge, so it has a drill of its own.
- `lab/micro/run jcstress -t 'SearchRaces|AReadingIsNeverTorn' -m quick -sc false` saw no forbidden outcome in 2.4 million races, on x86 only.

**These checks missed a wrong row.** An independent check on real servers found one in 2.4 million: a sure predicted match beside a fresh reading outside the range. A reading had arrived after the batch was copied, so the
row had the old reading and the new forecast. Our race test had seen just that 14 times, and had listed it as acceptable.

## What is next

1. **An encoder on the Vector API.** A row is one vector of 64 bytes, and a byte shuffle and a compress would replace its 33 stores. We estimate 70 instructions a row and 25 µs a query. We did not build it: the API
   is still incubating, `wire` must run on Java 17, and it would be a second path, for processors with AVX-512 only.
2. **Compressing from `RowDigits`** and not from the text, which should make gzip about a third as dear.
3. **The thin columns.** The chances, the dates of evidence, the ids and the index's slots are 32 bytes a row, and cost 15 µs, where the table's 64 bytes cost 6. Moving dates and ids into the line should gain about 7.
