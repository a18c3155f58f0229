# Tiles

## The problem

After [the query was split into stages](query-stages.md), labelling and encoding took 94 of the 343 µs that a query spent on its thread. Both did the same work again for every
answer. They copied a sensor's id, place and reading out of the table, and turned those into text, though a sensor changes at most 30 times an hour. A prototype kept that text for
32 neighbours at a time and gained about a fifth, but only for default JSON listings, on a second path beside the usual one.

**The outcome is smaller than we hoped.** Labelling costs half as much, and encoding a quarter less when the text is in the processor's cache. When the text must come from
memory, encoding gains about a tenth. The budget of 130 µs is missed.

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
