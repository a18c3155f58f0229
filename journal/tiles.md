# Tiles

*Tiles have since been removed. [What a query pays for its rows](rows.md) says why they gained nothing.*

## The problem

After [the query was split into stages](query-stages.md), labelling and encoding took 94 of the 343 µs that a query spent on its thread. Both did the same work again for every
answer. They copied a sensor's id, place and reading out of the table, and turned those into text, though a sensor changes at most 30 times an hour. A prototype kept that text for
32 neighbours at a time and gained about a fifth, but only for default JSON listings, on a second path beside the usual one.

**The outcome is smaller than we hoped.** Labelling costs half as much, and encoding a quarter less when the text is in the processor's cache. When the text must come from
memory, encoding gains about a tenth. In one server of 500,000 sensors that is about 5% of the query threads' time, for 110 to 120 more bytes a sensor, which include the new forecast cache.
**[One later profile of the whole city](speed-after-tiles.md) shows no net gain:** encoding and building tiles lost what labelling gained.
The budget of 130 µs and the target of 40,000 queries a second are both missed.

## The design

A tile is 32 consecutive slots of a table. Tables are kept in cell order, so those are neighbours.

| Piece | Holds |
|---|---|
| `api.RowTile` | Ids, places and readings, and their JSON once an answer has needed it |
| `core.search.SensorTile` | That, and what labels need: the dates of the evidence, the ledger and the flags |
| `core.table.TileVersions` | The number of the last write to each tile, or "changing" during one |
| `core.search.TileCache` | The tiles of all of a server's shards, within a 16th of the heap and 256 MB |

`Rows` holds a position in a tile for each row, and columns for what the query adds. Every mode labels from tiles, and every format reads from them. A row from another server, or one whose
reading is hidden afterwards, is in a tile that belongs to its `Rows` alone.

- **Why the version changes before a write as well as after it.** Suppose it changed only after. Search A builds a tile with the new reading and answers. A slower search stores a tile with
  the old reading, under the same version. A's client asks again before the writer has gone on, and its number goes back.
- **Why versions are the numbers of a table's writes.** A search notes that count once, before it forecasts. Any tile with a higher version may have a reading that the forecast missed, and only its
  rows are forecast again. That replaced two stamps for every row, and the two passes that made them.
- **Why not a cache library.** A listing takes about 40 tiles, and an array index finds each. A hash look-up would add a cache miss to each. We did not measure one.
- **Why a tile's text outlives it.** A contact changes a tile twice, at the charge and at the answer. If the new tile has the same places and readings, it takes over the old one's text.
- **Answers keep tiles alive,** after the cache has dropped them too. So `Rows.heapBytes` counts them in full, and rows that use under six of each tile's 32 take copies, as most answers to `top` do.
  We first forgot what that does to a wide search: `WideSearchOnAnIdleServerTest` was refused as an overload, since a row now counted for about three times as much. A round now makes its parts take copies once
  they would fill a quarter of the query's allowance.

## How it was checked

- Replays of 1,000 docks for 135 minutes and of a city of 20,000 for six give the same report, figure for figure, just before and just after tiles. A checksum of the JSON in the timings below is the same too.
- `TilesTest` makes 4,500 random writes of every kind, and after each compares a search that keeps tiles with one that keeps none.
- A simulated task runs whole, so `PlantedBugTest` adds preemption to a copy of the product. At every write one search builds the tile just before, another builds it in the middle, and the first stores its
  tile late. The product keeps every promise. With the version raised too soon the label check fails, and with versions ignored promise 5 does.
- `lab/micro/run jcstress -t TileRaces -m quick -sc false` saw no forbidden outcome in 3 million races of searches with a write, and 20 million of a text with its reader. That was on x86 only.

## What each change gained

In µs for a listing of about 930 rows (149 kB of JSON), as medians of thousands, at random places in four or eight shards of 25,000 docks. So nothing is in the processor's cache, which is
worse than real traffic. "Hot" is the same answer encoded again at once. The machine was at a load of 40 to 60 on 32 cores, and cores differed by half. Pairs ran on one core at the same time, or are
scaled so that the unchanged stage, finding, takes 25. Differences under 5% are noise.

| | Forecast | Label | JSON | JSON, hot |
|---|--:|--:|--:|--:|
| Before | 21 | 43 | 72 | 69 |
| Tiles, with an encoder that worked in batches of 64 rows (b83b0ebb) | **15** | **22** | 80 | 58 |
| No batches and no prefetching; runs copied by words | 15 | 22 | 80 | **44** |
| That, and each tile's text prefetched whole | 15 | 22 | **67** | 49 |

| Other forms, on one core | Before | In batches | Now |
|---|--:|--:|--:|
| Binary | 1 | 2.3 | 1.7 |
| Binary, with forecasts and labels | 1 | 1.1 | 0.94 |
| JSON of rows that are in no shared tile | 1 | 1.5 | 1.08 |

The binary encoder now waits for the memory that labelling used to wait for. The last line matters for rows from other servers, and for the Lucene peer, which uses our encoder. It was timed in a process that also
encodes shared tiles, which the peer does not.

## What did not pay, and wrong guesses

| Tried | Result |
|---|---|
| One path in the strictest sense: spell an unshared row into a scratch tile, then copy it like any other | Half as dear again as before tiles. The same methods now spell such a row straight into the answer. |
| Prefetching only the lines that a batch of rows needs | The bookkeeping cost more than the lines that it spared. |
| Turning each tile's numbers into words in one loop, and assembling rows in a second | 7% off encoding. Not kept, since a long distance or age does not fit a word and would need a second path. |
| Encoding in slices of 8 or 16 kB that stay in the nearest cache | No change. Copying 149 kB that is in the cache takes only 2 to 3 µs. |
| `System.arraycopy` of a fixed length in place of ten word moves | No change |
| A column for each word of a sensor's line ("Try a column for each word of a sensor's line") | Finding gained 3 µs and forecasting lost 6. Finding used to load the line that `ServiceOdds` reads next. |
| Measuring 512 places at once, not 128 | 4% of finding, within the noise |
| No AVX-512 | No change |

We expected a row to cost 12 ns once its text was kept, and it costs about 50. We suspected that loads were waiting for earlier stores, but a test loop showed no such stall. The profile points at the count of
instructions: a candidate is about 35 checked word moves and three numbers, on a core that shares its units with another thread. And text comes from memory at about 5 GB a second here, so fetching 100 bytes costs nearly what spelling them did.

We also landed the first version before timing its encoder alone. The whole query was cheaper, which hid that the encoder was dearer.

## Each stage beside its floor

Two servers with 500,000 sensors each got the benchmark's mix at 2,500 a second (38 kB an answer), and were profiled on the same four busy cores for 20 s, of which half overlapped. "Before" is 76c36b5f.
"After" also has other changes of the same days, among them forecasts for any threshold. It is one pair. The compiler of "after" was still much busier, and its unchanged stages (HTTP, the address, finding) cost 5 to 12% more, so
the third column divides by 1.1. The floors are those of [the stages](query-stages.md), for 56 kB.

| µs on the query threads | Before | After | After, scaled | Floor |
|---|--:|--:|--:|--:|
| The kernel, with sleeping and waking | 43.7 | 43.1 | 39 | 16 to 21 |
| HTTP, Netty and the address | 43.4 | 48.5 | 44 | 8 |
| Coordination | 30.2 | 33.9 | 31 | 3 |
| Find and rank | 18.0 | 19.1 | 17 | 4 |
| Forecast | 21.5 | 23.6 | 21 | 6 |
| Planner | 8.9 | 11.1 | 10 | 3 |
| Label | 21.0 | 16.5 | **15** | 4 |
| Building tiles | 0 | 1.8 | 2 | |
| Encode | 28.2 | 28.3 | **26** | 7 |
| Copy to a direct buffer | 9.2 | 8.0 | **7** | 0 |
| **In all** | **224** | **234** | **213** | **about 55** |

Three smaller changes are in "after", and none was timed by itself. `ExpiryGuard` writes a piece and its header in one call without joining them, which shows in the copy.
An answer of usual size goes in one piece, which shows in the kernel. And the planner reads the dates of evidence in bulk again, as it did before tiles.

## The whole city, beside 0.2.0 and Lucene

One run each, in this order, on an otherwise idle 32-core AMD EPYC machine. There were two million sensors, three servers of four cores with 4 GB heaps, seed 48271, JSON by plain HTTP, 14 client threads and 40 s of warm-up.
Each rate lasted 6 to 10 s. Lucene's answers were 72 kB, and ours 56. No promise was broken, though runs this short cannot exercise the budget.

| Queries a core-second (no-wait p99, ms) | 12,000 a second | 22,000 | 30,000 | 40,000 |
|---|--:|--:|--:|--:|
| 0.2.0 | 1,906 (7.6) | 2,487 (23) | | |
| "After" | 2,026 (7.5) | 2,541 (44) | 2,533 (893), 4% failed | 2,644 (233), 26% failed |
| Lucene | 3,382 (10) | 3,243 (23) | 3,290 (36) | 3,367 (245) |

| µs a query at 12,000 a second | `query` | `loop` | `network` | Compiler | `gateway` | `sync` | Collector | Live bytes a replica |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.2.0 | 337 | 93 | 43 | 21 | 14 | 13 | 7 | 393 |
| "After" | 319 | 89 | 36 | 22 | 14 | 10 | 10 | 522 |

[An earlier comparison](speed-beside-0.2.0.md), with default heaps and eight client threads, had the code before tiles at 2,270 to 2,444, which suggested a loss of a sixth.
[Three runs of each with the same settings](speed-after-tiles.md) put **the loss at about 7%**, for all the changes of those days together, though the ranges overlap. Nearly half of it is the compiler and the collector.

## What is next

1. [That loss](speed-after-tiles.md), and whether keeping the text pays.
2. Work outside the query threads is 170 µs at 12,000 a second, which is more than the whole budget.
3. HTTP and coordination are 75 µs against a floor of 11, with no method over 2 µs.
4. A query leaves 15 kB of garbage. The largest parts are the scopes of city-wide counts (2.3 kB), building tiles (about 2) and the encoder's order of rows (1.2). The collector's own threads take 10 µs a query.
   In the timing of one listing, the parallel collector made labelling and encoding about 8% cheaper than Shenandoah. Collectors and their pauses were not compared again in a whole server.
