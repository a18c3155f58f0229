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

- A sensor rests for 5.5 s in `Ledger` and for 6 s in `Silences`.
- `Request` and `Registry` each still name two classes of the product, and the lab and the field reuse several of its names.

## A third reading: clocks, Netty and GBFS

`Prober`, `SensorTable` and `PartFetcher` had been split (4129d0b, 4b0d30e, 50538d0), and the splits were read for changes of behaviour.
None was found. GBFS was checked against its text (1.0 and 3.1-RC) and its schemas (1.0, 2.3 and 3.0). Netty 4.2.21's source was not to be had,
so it was checked against the classes in its jars and with raw requests to a running server.

| Fault | How it was found | Change |
|---|---|---|
| A list of contacts judged ages by two wall clocks, the leader's and the asker's. With either wrong, it lacked contacts and said that it was complete. | An outside check | Each server gives a record's least age by its monotonic clock (138e204) |
| Netty completes the close future before it decodes a body that ends with the connection. The reference gateway took every such device for silent, and also one that sent a 103 first. | Reading, then a test | It waits for the decoder, and a reset is still no reading (979bcf4) |
| A GBFS id is unique only within its feed, so importing a second city could move the first one's sensors there, with their models | The GBFS text | Such a feed is refused; `--id-prefix` keeps it apart (85e7e4e) |
| A publisher's `_name` or `_capacity` made a valid feed ambiguous, and an export could have ids with spaces | The GBFS text | The standard fields come first, and spaces are escaped |
| An empty `.cluster` file, as an unsynced copy leaves it, stopped every start as another cluster's | An outside check | It is written anew, like a missing one |

Options that lost:

- **Listing every contact that no monotonic clock shows to be old.** A restarted replica replays its log, so contacts of last week would be listed as this hour's.
- **Refusing each GBFS station that moved far.** Stations are relocated, so a daily import would need an option. The feed is judged as a whole.
- **Two JVMs for the lab's tests.** On two cores they took 139 s against 112 s, one run each. The whole suite took 7:23 on two cores of a busy machine.

`ContactAudit` both kept records and judged them, and GBFS's rules were spread over the reader and the writer. They are now in `MergedRecords` and `Gbfs`.
A search for repeated lines again found only constructors, message definitions and tests' scenarios.

Left as it is:

- Netty closes a connection that has more than 128 requests awaiting replies. It also takes `Transfer-Encoding: gzip, chunked` as plain chunks.
- The Java client resolves a host's name on its event loop, so a slow look-up holds up that thread's other requests.
- `status` does not compare the servers' wall clocks.
- After a reading dated in the future, `Accounts` ignores a sensor's stored samples until that time. Changing that changes how the log is applied, so it needs a new field and a new protocol version.
- Two GBFS feeds with the same ids, whose stations mostly lie within 1 km of their namesakes, are still taken for one.
