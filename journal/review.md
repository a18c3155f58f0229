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
- `Server`, `Lane`, `Census`, `Connection`, `Admission` and `Recovery` each name more than one class.
