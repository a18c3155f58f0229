# A feed of every reading

## The problem

Every reading costs a battery something, and the city could not get them out. A watch merges readings, cannot be resumed, and itself causes reads.
The feed had to give each saved reading in its sensor's order, through every fault and every change of shards, for long enough to outlast a weekend. It had to cost the main job next to nothing.

## Where the readings are kept

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Serve the Raft log | Our first thought, since it is on disk already. But a shard keeps under a megabyte of it. It also holds commands and not outcomes: a push's `seq`, and whether it counted at all, come only from applying it to the state of that moment. |
| Keep them in the shard's state | Three days at three readings an hour are 5 kB a sensor, beside a target of 560 bytes. |
| Pump them into Raft groups of their own | Every reading is replicated twice, and those groups would have the same problem of a history that is too large for a snapshot. |
| Each server appends to its own files, as the contact audit does | A new replica has a hole and does not know it. The audit can say "in doubt", but a feed that said so after each move would be useless. |
| **Chunks in files, with their list in the replicated state** | Chosen. All replicas seal the same chunks, so each knows what it lacks, any server can supply it, and a checksum proves it. A merge only joins two lists. |

The open chunk is in the snapshot, and so is any sealed one that is not yet synced. So no write, snapshot or move ever waits for the feed's files.

## The cursor

| Option | Verdict |
|---|---|
| A position in each shard's log | About 8 kB for a thousand shards, in a URL. Each split and merge needs a rule for translating it, and a moved sensor's readings can overtake its earlier ones. Its one gain is that a shard that is down holds up only itself. |
| Each sensor's last `seq` | It has the size of the city. |
| The wall clock, less a safety margin | A reading that is saved by a slow or wrong clock is missed in silence. |
| **One stamp of a hybrid logical clock for each kind** | Chosen. It was 62 characters at 1,024 shards, in a simulation. |

Its price is that a page needs every shard of its kinds, and that a quiet shard must commit an entry to promise that it has nothing earlier. That happens only while someone reads and there is news, and a waiting reader is held to two pages a second.
A lease could make that promise with no entry, but then order would rest on clocks.

One stamp for all kinds was not enough. A server that has yet to hear of a new kind would move the cursor past that kind's first readings.

## What a line is

The cluster numbers only what becomes a sensor's shown reading. A feed of those alone would miss floods in two ordinary cases.
A gauge uploads a peak and its end while a read is under way, so the peak is replaced before it has a number. Or it uploads its stored samples after a later read.
Both now get a line with no `seq`, as do closures and doubts. Giving them numbers would have changed the rules that promise 5 rests on.

A push that waits gets its line with its number, up to 16 s later. A line at once and another with the number would have been a repeat.

A gap is a 410, and not a line or a header, so that a reader which knows nothing of gaps stops. For the same reason the command stops unless it is given `--past-gaps`.
`--each-page` exists because `harbinger readings | loader` saves the cursor while the page is still in the pipe.

## Wrong guesses

- **"Caught up" would mean that every acknowledged push had come.** A test with 1,500 sensors missed one push, which had met one of the planner's reads and was waiting for its number. The header now promises only what was in the feed.
- **Limits for each shard would bound the disk.** They do, but at about 25 GB for two million sensors that push, where the Helm chart gives 20. A default must not stop writes, so each server now gives up its oldest files to leave a fifth of the room free.
- **A new reader could start at the very oldest chunk.** On paper it is overtaken by the next trim of any shard. So chunks are dropped a little later than stated, and it starts at the stated limit.
- **"A replica whose clock has passed the page needs no proof that it is current."** That held until shards could merge, since a merge adds readings from *before* the shard's clock. A reply's range was to show that, but a split at the same place gives the old range back.
  A staged case in `FeedTest` silently missed 40 readings of 80. The shortcut is deleted, so every read has a proof, which is usually a lease. We found this while reading the code for burn seed 22510002, and wrongly took it for that seed's cause.
- **"A shard knows the time when it gets a reading."** In that seed a split's new shard numbered two waiting pushes in an entry with no time. Their chunk was dated 1970 and expired at once, so the reader got a gap. Such a chunk is now dated by its last stamp.
  The burn excuses any gap in a seed whose plan has a disaster, even one that comes later. It failed only because an answer showed those readings after the gap.

## Figures

One run, on three servers of three cores with `harborline-peak`'s two million sensors and 3,000 queries a second. `lab/feed.py` pushed 20,000 readings a second to 200,000 more sensors, for 18 s in each row.
[The results](../docs/results/speed.md#the-feed-of-readings) have the delays. The machine's other cores were busy.

| Reader, in the order run | The three servers' cores |
|---|--:|
| None | 3.15 |
| Plain HTTP | 3.30 |
| None | 2.80 |
| The command, beside a profiler | 3.49 |
| JavaScript | 3.13 |

So a reader's cost is about the size of the noise, some 0.3 cores. In the profile of one server, recording the lines was 9 of 1,123 samples of Java code, and 9 of the 200 in applying entries. Serving them was 31.
The cost of recording was not timed against a build without the feed.

The files took about 24 bytes a line. By arithmetic, the heap holds up to 190 kB of open chunk for each replica of a shard, and up to 230 kB of list at the default limit.
For 25,000 sensors that is about 5 bytes each on a usual day, and 17 at most. The heap guard counts it.

## Tests

`FeedUnderFaultsTest` follows the feed while sensors push, are read and move, shards split and merge, and servers fail. It compares that with a second reading from the start. `FeedTest` has each cause of a gap, and `FeedLinesOfASensorTest` each sort of line.
The burn and the outside check hold the feed to every reading that an answer showed. The burn's comparison of replicas covers the feed's bytes in every seed.

The guide's commands were run as typed, against the demo, PostgreSQL 15 and pandas 1.5. The Kafka recipe ran with `kcat` against librdkafka's mock cluster of three brokers, and not against Apache Kafka itself.

## What is left

- If every server of a group is drained and stopped before the new ones have copied its files, that history is lost. The gap is stated, and a metric shows the copying, but a drain does not wait for it.
- A push that arrives after a later push of its sensor is not saved, so it is in no feed.
- A reader asks each shard by itself. At a thousand shards, one message for each server would be cheaper.
