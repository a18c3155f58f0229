# Every push has a line

## The problem

The feed inferred its lines from changes to a sensor's present value, and a shard kept only the time of each sensor's last push. A push that was no later than that was either a repeat or a late one, and nothing could tell which. It was acknowledged and dropped.
So any reordering lost readings, and a system with retries, moves and several servers reorders all the time. Independent checks lost a flood peak in three ways: samples listed newest first, a correction of 3 m during an upload, and a request that was sent again after a server's death.

Two promises pull against each other here. Every push must have a line, and a retry must not give a second. Keeping both exactly takes a memory of every push of the last year, since a push may be that late.

## The options

| Option | Result |
|---|---|
| Sort each request, and keep a shard's entries in order | It mends two of the three cases. Two servers still race, and so does a retry. Not built. |
| Give every push that is not the newest a `late` line | In a trial of 20,000 shuffled histories on one shard, values with no line fell from 16,914 of 45,917 to none. But values with two lines rose from 317 to 9,398, so every retry would repeat its alerts. |
| The same, but look for the push in the open chunk of the feed | 910 values had two lines in that trial, where the chunk never sealed. In life it seals every 5,000 lines, and it stays behind when a sensor moves or a shard splits. |
| The last few pushes of each sensor, in fixed columns | Four cost 48 bytes a sensor, and a gauge that uploads 1,000 samples and tries again would still get 996 second lines. Not built. |
| A ring of 64-bit fingerprints for each shard | It is the smallest, but a collision loses a reading in silence. A moving sensor could find its own only by a scan, and telling a second value for one time would leave about 40 bits for the time and the id. Not built. |
| An array for each sensor, which expires by time | The heap then has no bound in a burst, and each array has a header of 16 bytes for what is usually one push. Not built. |
| **Two generations of exact times and values for each shard, chained by sensor** | Chosen. |

## The design

`RecentPushes` appends each accepted push to the younger generation. When that has 50,000 pushes, or has 8,000 and is two minutes old, the older generation is dropped whole. `PushMemory` asks it, and tells `FeedTap` either that the push is owed a line or that it is a repeat.
When nothing is remembered, the push gets a line. A reader can drop a second line, and cannot make up for a missing one.

Four things shaped it:

- **What is kept of a sensor must not rest on which other sensors are there.** A split's parent builds its remainder at the seal on one replica and at the drop on another, and both must agree. So a generation ends by counts in `ShardTime`, and not by its own size or the shard's number of sensors. Our first idea, a bound in proportion to the sensors, fails for that reason.
- **The memory travels in the sensor's row.** Snapshots, moves, splits and merges then need no code of their own. A sensor that arrives puts all its pushes into the younger generation, since its new shard's older one may end a moment later. Those count towards the generation's end, or sensors that keep moving would keep theirs for ever.
- **A repeat renews its push.** A source that states each sensor's last value at every poll then never falls out of the memory. Each sensor's latest push is also kept for good, in [`LatestPushes`](sure-by-the-set.md).
- **A push that is later than all that its sensor has had needs no search.** Others walk the sensor's chain, for at most 2,000 pushes in each generation.

Tombstones and backups do not keep the memory. A backup holds no feed, and removed ids stay on the heap.

## What it costs

One shard of 25,000 sensors was given 300,000 pushes in process, three times for each version, on a busy machine. The feed itself was left out, and the last two runs are shown, since the first compiled the code. The heap includes the latest pushes.

| | Version 10 | Version 11 |
|---|--:|--:|
| CPU for a push, at 250 a second (20,000 a second from two million sensors) | 2.5 to 2.7 µs | 3.0 µs |
| Heap for each sensor at that rate | 434 bytes | 479 bytes |
| Snapshot for each sensor at that rate | 263 bytes | 305 bytes |
| CPU for a push in a burst | 1.3 to 1.4 µs | 1.8 to 1.9 µs |
| Heap for each sensor in a burst, with both generations full | 425 bytes | 496 bytes |
| CPU for a push, with 100,000 of one sensor newest first | 0.3 µs, and all were lost | 22 to 25 µs |

The memory takes at most 1.6 MB for a shard's own pushes, and a shard that falls idle keeps what it has. The results give 445 to 489 bytes for each copy of a sensor. Adding the 45 leaves that under the target of 560, and a burst's 71 reaches it. We did not repeat the run at full size.

Past the bound, a repeat has a second, `late` line. The source that meets this is one that sends a window of its last samples every hour to a busy shard. Its repeats used to be dropped, and now take room in the feed. The guide's recipes leave them out.

A second value for the time of an earlier push is now refused while the first is remembered. It used to be dropped with no refusal.

## The test

`EveryPushHasALineTest` keeps the set of acknowledged pushes, with exact times, whole seconds, spans, closures and unknown values. It sends them shuffled and repeated through any server, beside reads, small and large moves, splits, merges and losses of power. Each must have a line, and no value two.
