# Every interface: assumptions, memory and timings

All of this was measured on a shared 32-core machine at a load average of 35 to 75, so CPU times say more than wall times.
[The results](earlier-timings.md#each-interface) has later figures.

## What we assumed of libraries and formats

[An earlier reading](review.md) checked Netty and GBFS from memory. This one opened the following.

| Subject | Opened | Result |
|---|---|---|
| Netty's HTTP | `HttpServerCodec` and an old `HttpContentEncoder` from its repository, since no sources jar of 4.2.21 was to be had; then 29 raw exchanges with a running server | Three mismatches, below. Pipelining 200 deep, `HEAD` after `100 Continue`, HTTP/1.0 and ten forms of `Accept-Encoding` all gave valid replies. |
| Netty's TLS | Excerpts of `SslUtils` and of the notes on moving to 4.2 | One mismatch |
| GBFS | `station_information` in the text of 3.0, and excerpts of two earlier versions | Two mismatches |
| Californium 3.14 | `ReliabilityLayer`, `BlockwiseLayer`, `MediaTypeRegistry` | None. A non-confirmable request is sent once, and a body size of 0 turns block-wise transfer off. A confirmable answer is acknowledged, which is a datagram but no read. |
| MicroRaft 0.9 | Applying, appending and replicating in `RaftNodeImpl`, `ReplicateTask` and `AppendEntriesRequestHandler` | None. Batches are bounded only by count, and we cut them by bytes. |
| S2 2.0 | Not its source this time. A new property tries 300 boxes at the poles, the antimeridian and the cube's edges. | None |

| Mismatch | Now |
|---|---|
| The compressor sets no `Vary`, and bundled scripts may be cached for a day | Files carry `Vary: Accept-Encoding` |
| The decoder passes a whole URL on as it came, and we answered 400 | It is taken |
| Nothing decompresses requests, so a gzipped bulk load got a 200 that refused each line | 415 |
| The check of host names is a default that one system property turns off, as some frameworks do. A wrong name was also retried for 35 s. | The client asks for the check itself, and fails at once |
| A station's own `id` or `_id`, an extension, beat `station_id` | `station_id` wins |
| A valet station has no limit, but we gave more than its `capacity` a probability of 0 | Its capacity counts as unknown |

We still ask for no `Host`.

## Imports

| Case | Judgement |
|---|---|
| A row that looks swapped loaded as written | A wrong result under the defaults. It is refused, with an option for each reading. Refusing every such row would stop an export from importing back, so rows with all of an export's fields pass. |
| Windows-1252 needs `--encoding` | Kept. The file is refused whole, and the message names the option. Any bytes are valid in most code pages, so a guess would silently misread a Polish or Greek file, ids included. |
| 166 re-saved variants of three files | One silent misread: in CSV, the id `7` saved as `7.0` made a second sensor. It is refused. Names that differ in Unicode form still count as changes. |
| The gateway had its own CSV reader | It did not trim ids or take off an export's apostrophes, so one file could name different sensors to the index and the gateway. It now uses the import's. |
| Two readings of one sensor trained a kind's model | The upload replaced what every shard had learnt. It takes 1,000 sensor-hours or `--retrain`. That bound is a judgement, and was not tuned. |
| A command that reached no server was silent for 35 s | It says so at once and keeps trying, since scripts rely on outlasting a restart. |

## What one app can spend

Reads for `confidence=1` came from one bucket for each shard: 21 a second for 25,000 sensors. One app could empty it for
all others. It could also aim all of it at one district, and hold 2,700 sensors at their legal limit.

A bucket for each app cures only the first. So an app's reads of a sensor beyond three an hour now draw on a second
bucket, of 2 a second. In `VerificationTest`, an app that asks for 2,000 sensors every 10 s gets between 6.0 and 6.7 reads
an hour of each, where their ledgers allow 27. The rate of 2 a second was the old floor, so the small cities of the fault
tests are driven as hard as before. Telling repeats by the age of the last reading would have needed no state, but would
charge an app for the planner's reads.

Ordinary queries are not rationed by app. In `harness`, one app asked 20 times a second about every street of 4,000 sensors for two hours:

| Contacts a sensor-hour | Docks | Bays |
|---|---|---|
| `confidence=0.9999`, four ranges for docks | 10.3 | 17.8 |
| `confidence=1` | 9.3 | 19.6 |
| Of those, for verification | 3.5 | 3.7 |

The rest is the price of a poller's answers everywhere. A cap would give every app in that district worse answers than the operator asked for.

## The audit

`complete` was false whenever three servers had started within the hour, which is all of a cluster's first hour. But
charges are numbered one by one, so an unbroken run from the sensor's last number back to its first, or to one older than
the hour, proves the list whole whatever the servers have been through. Charges that were never sent are now recorded too, to fill their gaps.

Only closed charges have records, so a list once said `complete` without a probe that was still out. The open charge now comes from
the sensor's shard, or from its tombstone, and is listed as `unknown`. A new result such as `pending` would have broken clients that
switch on the four documented ones, and `complete: false` would have hidden a contact that we know of.

## Memory

A class histogram shows only that half of the heap is `byte[]`. Charging each object of a heap dump to the field that
holds it was more use. One server held two million sensors, at 500 queries a second.

| Bytes a sensor | At 8c78ad0 | At 22b8eea |
|---|--:|--:|
| Models | 146.8 | 146.8 |
| Place, reading and ledger | 65.0 | 65.0 |
| Ids, in the shard and the directory | 39.7 | 19.4 |
| Their two hash tables | 15.9 | 9.5 |
| Planners' scratch arrays | 5.6 | about 2 |
| The log's tail and MicroRaft's rings, which rise and fall | 12.7 | 19.0 |
| All | 400.3 | 378.4 |

`trial` reported 407 at 8c78ad0, 382 at 7c6fe5c and 380 at ad1ca0b, in one run each. The last also keeps each sensor's district in narrow columns.

The wrong guess had been that packed ids would cost an allocation for each row. An answer packs its ids too, so a row costs a short copy.

Not done: halving the log's tail would save up to 10 bytes and double the snapshots. Folding the ledger into the word
of the sequence lock would save 8, and leave the lock too few bits.

## Timings

One thing grew faster than its input. Each page of a circle searched, sorted and labelled the whole circle.

| All 141 pages of 1.4 million bays | Before | After |
|---|--:|--:|
| With no area, in cell order | 3.4 s | 3.4 s |
| In a circle of 100 km | 19.4 s | 4.6 s |

A cursor now carries the area that its page took, and the next page searches a ring of 1.5 times that. Keeping each
shard's next distance in the cursor was the other design. It was not built: each shard that the ring crosses would still be scanned whole.

| Also changed | Before | After |
|---|---|---|
| A sensor's audit parses only the blocks whose bytes hold its id. CPU on one server, for an hour of 3 contacts a sensor: 200,000 and 2 million sensors | 13 and 124 ms | 8 and 18 ms |
| A short command builds only its own options, and runs without the optimising compiler. CPU of `kinds`, three runs | 2.2 to 2.4 s | 1.2 to 1.3 s |
| A backup fetches while it writes, and compresses less. 200,000 sensors, four runs, alternately | 9.8 to 12.3 s, 21.2 MB | 8.8 to 11.4 s, 23.1 MB |
| A restore keeps four batches under way. Two million sensors, one run each | 189 s | 155 s |

The last pair proves little. Between its runs the servers changed their collector, and their CPU rose from 367 to 610 s.
The same goes for an import of two million rows, which took 87 to 123 s and about 260 s of the servers' CPU at 4c17548, and
113 to 116 s and about 415 s at 0327d36. Each server had 1.3 GB, against the 3.5 GB that we advise, and the cause was not
isolated. A profile of a restore was flat: the collector took 28%, snapshots and splits 18%, and placing the sensors 9%.

A class-data archive took `--version` from 1.25 to 1.0 s of CPU. It needs a writable file that runs share, and was left out.

## After the query path's rebuild

`lab/timings` ran once at 200,000 and at two million sensors, just after 1465be7, on one eight-core machine. Nothing grew faster than its input but all pages of
a city, by a little: 0.84 and 9.9 s, of which `curl` and `sed` took half. Two things stand out, and neither was changed.

- **A city-wide count with an edge that nobody has asked** takes 20 and 126 ms, over the bound of 50. Each of its 300,000 forecasts is made afresh, at 0.4 µs. Sampling
  would be quicker, but the label counts would no longer be exact.
- **Cold code is most of a small job.** Importing 200,000 rows cost the servers 99 s of CPU and two million 225, so about 85 s is the same at any size. Restarting
  all three cost 66 and 151. We take that fixed part for the compiler, without a profile to show it.
