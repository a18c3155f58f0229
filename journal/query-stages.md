# A query in stages

## The problem

Cached row text, later times, polygons and watches all need to enter the query path, and it had no seams for them. Twenty-five tests
for one shape or another lay where the compiler could not find them, two messages told a shape by its count of numbers, one `nowMillis`
meant both the present and the time asked about, and one loop mixed a row's own facts with what a query makes of them.
It was slow too. [The earlier rebuilds](query-path.md) had stopped at a profile that looked flat.

## The stages now

| Stage | Code | Depends on |
|---|---|---|
| Shape | `Area` says what a query needs to know. `Shape` tests boxes and points. `ShardSearch.find` fills a `Scope`. | The area |
| Forecast | `Forecasts`, for `ForecastTime.atMillis`. For `top`, `TopScope` alternates this stage with the first. | The range, and the time asked about |
| A row's facts | `TileFacts`, and `RowReader.addTo` for the id, place and reading | The row alone |
| Label | `Labeller`: the age, label, reason and distance | The query, `ForecastTime.nowMillis` and the leader's tick |
| Encode | `AnswerEncoder` | The format and the fields |

Every mode and format goes through these. `Area` and `Shape` are sealed, and no product code tests for a shape with `instanceof`.
`Area.match` stands in for a switch in the modules that run on Java 17. Between servers an area is a `oneof`, and an unknown shape is
an error, where it used to mean everywhere. A query's samples in an older log have no area in that form, and are passed over.
A cursor holds a checksum of the query in that form, so one from 0.2.0 is refused after the upgrade.

## How it was measured

The machine was at a load of 50 to 75 on 32 cores and has no instruction counters. The same server cost 249 µs a query in one spell and 369
in the next. Two things did not work.

- **Two live servers side by side.** One had run 15 minutes longer, so its evidence had aged, its gateways were full and its planner cost
  70 µs a query against 13. That looked like a large gain and was none.
- **Two processes at once on different cores.** Unchanged code differed by 20%, since each core shares its hardware with other work.

What did work was two processes **on the same core at once**, each timing its own thread's CPU. Unchanged stages then agree within 2%.
Each had 8 shards of 25,000 docks behind the real chain of odds, and a checksum showed that both made the same bytes. `ScanBenchmark` had left
that chain out, which is how two passes over every row were added unnoticed. It has it now.

## Why the profile was flat

A profile by method put 16 µs on `Query.labelFor`, which is two comparisons. The cost was spread over the whole loop. That loop held calls for rare cases and
read volatile fields, so for each row the compiled code loaded every array again, each through the collector's barrier, and checked every bound.
A pass that does almost nothing cost 10 to 20 ns a row. So the cure was the same everywhere: a loop with no call finds the next rare row, and the rare work stays outside it.

## What each change gained

In µs for a listing of 1,000 rows (138 kB of JSON), on the busy machine. Each change touches one stage, so each figure is its gain by itself.

| Change | Stage | Before | After |
|---|---|--:|--:|
| The stamp is two plain words, read in bulk, and no longer a hash behind three interface calls. `ServiceOdds` skips to the next flagged or recent row. | Forecast, with a second, warm find | 42 | 34* |
| The planner takes each row's age from what the forecast stage noted, and looks closely only at old rows | Planner | 32 | 12* |
| Ages, corrections and verdicts in separate loops; ids and numbers copied a tile at a time; labels counted eight at a time | Label | 66 | 44* |
| Labels stored and skipped by ordinal | Label | 46 | 37 |
| The encoder's three cursors in one register, and the projection as an int | Encode | 75 | 71 |
| Places gathered in one loop for each 128 slots, and not for each box | Find | 24.4 | 23.2 |

\* On different cores, in spells when the unchanged encoder cost the same in both. The others are on one core.

Parsing a query string in one pass, with Jackson's parser for numbers, took 2 µs off 10.6 in a profile. It was not timed more exactly.

A replay of 20,000 sensors for five minutes, before and after all of these, gave the same report: 5,663 contacts, and every score alike. Only the bytes
between servers differed, by 0.5% more, since an area's numbers now have tags. None of this has been timed on an idle machine, or beside Lucene.

## What did not pay

| Tried | Result |
|---|---|
| One direct buffer for each loop, used again for every large piece ("Use one buffer again for a loop's large pieces") | The copy took 0.18 µs a kB against 0.19, relative to the encoder. The guess was that the allocator's memory is cold. It is the copy itself, so only encoding straight into the socket's memory would help, and `wire` must run on Java 17. |
| Reading a row's facts first and forecasting afterwards, which needs no stamp at all | Not built. A scope would hold 72 bytes a sensor between the stages, where it holds 28, and a city-wide count holds whole shards over several turns. It would save about 2 µs a query. Tiles get it free: see below. |

## Each stage beside its floor

In µs on the query threads, for the benchmark's mix in JSON (56 kB an answer), at 2,000 a second. Two servers with 200,000 sensors each were started together, and profiled at the
same time on the same three cores. It is one pair of profiles on the busy machine.
The floors are for an idle machine. The kernel's, the copy's and HTTP's were measured earlier, and the others are estimates from bytes and instructions for 455 rows.

| Stage | Before | After | Floor | What the floor is |
|---|--:|--:|--:|---|
| Sleeping and waking | 12.5 | 14.8 | 0 | A saturated loop never sleeps |
| The kernel's reads and writes | 46.6 | 47.6 | 16 to 21 | A bare socket |
| HTTP and Netty | 68.6 | 70.2 | 7 | Parsing and framing alone |
| The address | 10.6 | 8.4 | 1 | One pass over 120 bytes |
| Coordination | 29.1 | 30.3 | 3 | About 15 cache misses |
| Find and rank | 26.1 | 25.6 | 4 | 600 lines of 64 bytes, at 10 GB a second |
| Forecast | 37.5 | 26.6 | 6 | 16 bytes a row, and the forecasts that have run out |
| Planner | 18.1 | 14.2 | 3 | One comparison a row, and valuing a few sensors |
| Label | 52.3 | 37.8 | 4 | 30 instructions a row |
| Encode | 59.8 | 55.7 | 7 | Copying kept text from cold memory |
| Copy to a direct buffer | 11.8 | 12.2 | 0 | Encoding in place |
| **In all** | **373** | **343** | **about 55** | |

Without the profiler, on the same pair of servers, a listing of 220 kB went from 831 µs to 699. `top` (177 and 181) and an empty answer (65 and 66) did not change.

**The fixed cost did not fall.** Of an empty answer, a third is the kernel, a third is Netty and our HTTP, a tenth is the address, and the rest is finding nothing and
coordination. Nothing in it but the system calls is over 4 µs, and steps of a few instructions take 0.5 µs, which looks like cache misses. A server that answers several
queries for each wake-up should pay fewer of those. A query left 13 kB of garbage. The largest parts were the encoder's
order of rows (1.9 kB) and the query string (1.5 kB, now less), and the rest was in about sixty places, so that hardly fell either.

What is next, in order of size:

1. **Encoding** is bound by instructions, at about 60 ns a row. Only kept text can halve it.
2. **An answer is copied twice before the kernel does,** once into a direct buffer, and its last piece again in `ExpiryGuard` if it has a verified row (about 4 µs on average, and 7 even for a short `top`, so part of it is the composite buffer). A gathering write there would remove the second.
3. **`Cells.Footprint`** costs 3 µs a query, to learn that nearly every circle lies in one shard.
4. **When evidence is old and gateways are full,** each waiting listing makes up to 256 ids into strings and hashes them for `RecentRefusals`. The planner then costs 30 µs a query.

## A design for the tiles

*This was the plan, and [tiles](tiles.md) says what was built.* A tile is 32 neighbouring slots in `CellIndex` order. It takes the place of `TileFacts.read` and `RowReader.addTo`, which are
the only code that reads a row for an answer.

- **What it holds:** each row's line, the time of its evidence, and its text in three runs (the id; the place; the reading). The label, probability,
  age and distance go between the runs. `fields` then chooses runs, and GeoJSON shares all but the place. The binary forms copy from the lines.
- **Its version** takes the place of `Scope.versions` and `Scope.readMillis`. It must rise around `Columns.setReading` and `setBits`, and around `Latest.set`
  and `setOutOfServiceTime`, which have no version now. A reading changes the table and the forecaster in two steps, so raise it around both together.
  The ledger's word changes without a version, and only `Labeller.reason` needs it: read that from the table.
- **Take the tile first and forecast second.** A tile is immutable, so a scope can hold a reference to it at no cost. The forecast is then never older than the
  facts, and `hasNewEvidence` and the second look of `top` can go. `ServiceOdds` must then hold a forecast to the tile's reading, and not to the table's.
- **Promise 5** needs the version to be read after the lease or round, which is where `PartMaker` starts.
- **`Rows` should refer to a tile and an index,** and not copy 64 bytes and an id. Remote parts have no tiles, so the coordinator would build one from each
  reply, with the same code, and the encoder keeps one path.
- **Expect less than the prototype's gain.** Part of that came from skipping the passes that are now cheap. What is left to take is about half of encoding
  and a third of labelling, or about 40 of the 343 µs above, less the cache misses on 110 bytes of text a row.

## What later times and polygons still need

`ShardSearch` takes a later `ForecastTime` already: it verifies nothing, counts ages up to now, and asks for the chances at that time. No query can
ask for one yet, and two things below it would be wrong. `ArmedOdds` has one time, so it would count silence up to the later one as evidence. `EdgeCache` would
replace a present line with a future one. `Odds.probabilities` must take both times, and the planner must value reads by the present.

A polygon is a new `Area` and a new `Shape`, and the compiler then lists the rest. A line's `along_m` fits `hasDistances`, `reachMeters` and `within`.
But `Listing` sizes a later page's ring by the square of the distance, `TopScope` its first reach by a root, and `Ranking` starts at the shard of the anchor, all of which suit a circle.
