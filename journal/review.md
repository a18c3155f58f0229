# Reading the code for threads, library assumptions and design

## The problem

The simulation has one thread, and a real server has four sets of them. A `CompletableFuture` keeps an exception to itself,
and so does MicroRaft. Neither kind of mistake shows in a seeded run, so one query, one probe and one registration were
followed through the code, asking at each step which thread runs it and where an exception would end.

## What was found

| Fault | How it was found | Change |
|---|---|---|
| A split's child reused its parent's change numbers, so a listing could expire at once, or repeat or miss a moving sensor | A seeded test counted 301 of 300 | See [listings and moves](listings-and-moves.md) |
| MicroRaft only logs an `Error`. Out of memory while storing entries, our tail would get them twice. Trials ran with `ExitOnOutOfMemoryError`, and the launcher did not. | MicroRaft's source; not reproduced | The store halts, and the launcher sets the flag |
| An exception after the log's fsync ended in a future, and the log would wait for ever | Reading | It halts |
| An exception in four steps of a query left it waiting for ever, holding its place | Reading | The query fails |
| A CoAP answer in a binary format was parsed as text: the byte for 53 read as 5 | Reading | It counts as no reply |
| To S2, the longitudes from 180 to -180 are empty | S2's source | That box is the antimeridian |
| A GBFS export gave an unknown capacity as 0, which there means no docks | Reading | The field is left out |
| App connections could take every file descriptor | A load run | They get three quarters, counted on the accepting thread |

No state was found to be changed from the wrong thread. `Replica.step` now halts if it ever is. The races that remain are
deliberate and blur only estimates: the planner's counts of places and demand, and a storm's counts of samples.

## Options that lost

- **For the split, only starting the child 65,536 changes ahead** (3bc2856). It changed no stored command, and 300 further seeds
  passed, but a split stuck for longer would have brought the fault back. Activation now carries the parent's last change too.
- **Halting when a query's step throws.** A bad reply from one server would then stop every coordinator that asked it.

## Left as it is

- The simulation runs queries and read confirmation on its groups' loops, so it hides some hops that a real server makes.
- A cursor has a checksum but no signature. A forged one can name many pins, each of which costs a scan of its shard.

## A second reading, after 0.1.0

About 6,500 lines had been added, mostly for speed. The changes to the product were read for lost data, wrong answers,
races, missing bounds, and anything that 0.1.0 had stored or that its clients send. This was reading only, with one new test of the search and no new fault runs.

| Fault | How it was found | Change |
|---|---|---|
| A later page of a circle widens its ring until the page is full. A shard that no replica answers for fills nothing, so its timeout was spent once for each ring. | A simulated page took 55.6 s, and a client gives up after 5 | The shard is named as missing after its first timeout, and the page takes under 5 s (840f961) |
| `load` refused a missing kind model as damaged bytes | Starting it before the city step had ended | It names the city step |
| The architecture lacked two sets of threads, two modules and the steps that shed load | Following a query | Added |

The first fix tried was to jump to the whole circle after a ring with a shard in trouble. It still waits twice, which is past the client's deadline.

Four suspects were cleared:

- **Recycled rows.** An answer's memory goes to the next answer. The only answers that queries share are counts, and they have no rows.
- **A split's remainder,** built in the background, follows each entry of contacts and is dropped at any other command, so it equals one built on the loop.
- **Ids in one array.** Readers take a published count first, and the text below it never changes.
- **A 0.1.0 client** ignores the list of holders that servers now send for a query with no area.

Twenty-two classes that shared a name with an unrelated one were renamed (30a5839). A search for repeated lines found only constructors,
message definitions and tests' scenarios. No source file has 500 lines, and no method or field of the product is named only once.

Left as it is:

- `Prober` (about 440 lines) both proposes charges and settles old ones, and `SensorTable` (about 470) both stores and searches. Each should be split before it grows.
- `PartFetcher` keeps three opinions of a server: suspect, silent and plodding. One record for each server would be easier to follow.
- A sensor rests for 5.5 s in `Ledger` and for 6 s in `Silences`.
- `Request` and `Registry` each still name two classes of the product, and the lab and the field reuse several of its names.
