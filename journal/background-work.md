# Background work

With two million sensors and 3,000 queries a second, three servers spent about two cores outside the query threads. The floor had been put at
0.3, and the aim was a quarter, about 0.5. **We reached 1.42 from 1.91, which misses the aim by far.** This follows [contact-path.md](contact-path.md).

## Method

`trial` of `harborline-peak` with `--threads=4`, on an otherwise idle 32-core machine. Variants ran side by side, each on its own ten cores, and shared a disk.
After 70 s of load we summed each thread's time from `/proc/PID/task/*/schedstat` over three windows of 15 s. *Background* is every thread but `query` and the compilers.
So each figure is one cluster's, and its range shows only the noise between windows. The parts come from async-profiler, over the next 10 s.

| | Background cores | Wake-ups a second | Contacts a sensor-hour | No-wait p99, ms | Median of those that waited, ms |
|---|---|--:|--:|--:|--:|
| Before | 1.91, 1.88, 2.05 | 13,800 | 3.84 | 4.3 | 363 |
| **After** | **1.45, 1.39, 1.42** | 9,100 | 3.69 | 4.2 | 373 |
| After, with a cork (dropped) | 1.41, 1.39, 1.43 | 8,300 | 3.79 | 4.6 | 376 |

The tail did not move at this rate. We did not time higher rates, or five voters.

## Each cost beside its floor

Cores over three servers. "After" is the profile of the build with the cork. The floors are estimates, for 2,100 contacts a second.

| Part | Before | After | Floor | The floor assumes |
|---|--:|--:|--:|---|
| Scans for wrong dates (`FutureModels`, `Misdating`) | 0.063 | 0 | 0 | |
| The sweep of `Rounds` | 0.031 | 0.007 | 0.002 | A queue of due times |
| Its looks at due sensors | 0.113 | 0.106 | 0.04 | 40,000 looks, each with five misses of the cache |
| `Study`, on leaders and followers | 0.132 | 0.144 | 0.05 | Only leaders search for a sample again |
| Learning, on three replicas | 0.104 | 0.090 | 0.06 | 10 µs a reading and replica |
| The rest of applying | 0.134 | 0.095 | 0.02 | 3 µs a contact and replica |
| The rest of `loop`: Raft, proposing, requests, wake-ups | 0.485 | 0.404 | 0.05 | Four wake-ups for each server and beat, and 15 µs for each entry and replica |
| `network` | 0.487 | 0.321 | 0.03 | Four frames for each pair of servers and beat, at 50 µs |
| `gateway` | 0.166 | 0.147 | 0.06 | Two TLS records a contact, at 15 µs |
| `sync` | 0.155 | 0.063, or 0.09 without the cork | 0.02 | One fsync for each server and beat |

## What stays

| Change | Gain by itself |
|---|---|
| A bound on the dates ever set, in place of two scans a second | 0.063 cores |
| The sweep of `Rounds` reads no flags where nothing is armed, and does not divide. It visits the same sensors in the same order. | 0.024 |
| `Doorkeeper` makes no stream and calls no record's `equals` for each frame. The quick compiler, which is all that this code gets, makes both slow. | 0.020 |
| An entry is parsed once, for its keys and for applying | At most 0.04; not separated from there being fewer entries |
| A beat of 40 ms, from 25 | 8%: 1.50 to 1.38 in the half-size run below |
| Outcomes get an entry only when they end a wait. Asks leave once a beat, and their receipts and the ends of waits fall on it. | With the first row, 10%: 1.67 to 1.50 in that run |
| The beat follows the wall clock, so that separate machines share it | Not measured: processes on one machine shared it already |

Before, each awaited outcome made an entry, though its query would not wake until the last of its sensors had answered. `Waiters` now asks for an entry only when some waiter has
heard from all, or at its last beat. That also took the waiters out of the gateway's thread, and ends a wait a little before its deadline, where it had often ended just after.
A query with under 45 ms left no longer waits. Its reads are still asked for.

## Does it cost quality?

Replays of `harborline-day` from 11:00, with 10 minutes of warm-up and 30 measured, on five seeds. A start this cold reads twice as much as the day does, and keeps the gateways full. Means, with ranges:

| | Before | After |
|---|---|---|
| Contacts a sensor-hour, city | 6.33 (6.18 to 6.66) | 6.32 (5.98 to 6.53) |
| Bays: missed, % | 3.60 (2.71 to 4.07) | 3.64 (2.64 to 4.32) |
| Bays: false, % | 1.85 (1.29 to 2.25) | 1.93 (1.33 to 2.39) |
| Docks: contacts; missed; false | 5.69; 0.80; 0.55 | 5.34; 0.79; 0.55 |
| Air: contacts; missed; false | 5.07 (4.04 to 7.35); 0.17; 0.25 | 5.52 (4.27 to 6.73); 0.16; 0.24 |
| Median of those that waited, ms | 829 | 823 |
| Median of all that may wait, ms | 2 to 10 | 0.2 to 24 |

No difference is outside the noise between seeds, and a loss of a few percent could hide in it. We did not replay a whole day. The lab's report gained the class `waited` for this, since
most queries that may wait do not.

## Tried and dropped

The first two were timed with a million sensors and 1,500 queries a second, five variants at once on six cores each, over one window of 30 s. That machine's host was short of cores, so only the ratios mean anything.
Their code is in the commit "Make fewer entries, on a common beat of 40 ms".

- **The planner's turn every 600 ms while it is calm.** 1.377 with it and 1.389 without. Busy shards make an entry at most beats anyway, and the planner's work goes by sensors, not by turns.
  It would help an idle cluster, which we did not time. It also needed a new way to learn how late replies come, and one replay looked worse (bays missed 4.0%, against 3.4%).
- **The log waits 2 ms before the first fsync after a pause.** 1.377 against 1.391, and 1,063 wake-ups of `sync` against 1,165. The peers' entries come over a longer time than that.
- **A cork** (the commit "Try holding the loops' writes until all of them are idle"). What the loops send or log waits until all are idle, or 4 ms. We expected 15%, from halving the frames. `sync` fell from 0.092 to 0.068
  and `network` from 0.321 to 0.308, but `loop` rose by 0.022, and registering the city took 93 s against 84.

We were wrong about where the cost is. We had counted the frames of a beat and expected the CPU time to follow them, but the network thread still wakes 40 times for each server and beat,
and the cork took only three of those. We did not find out what the rest are. Rounds for reads that an unapplied entry touches are the first suspect.

## Not built

- **A queue of due times for `Rounds`.** What is left of the sweep is 0.007 cores. The looks cost fifteen times that, and a queue makes no fewer. `UnwantedArms` already scans only after a change of the table.
- **Merged gateway frames.** A gateway has about five contacts a second, spread over three servers, so two seldom fall in one beat, and holding an outcome back delays a query. Probes of one shard and beat already share a request.
  The receipts, twice a second on each connection, take 0.02 cores to send, but the protocol fixes their period.
- **One entry for all of a server's shards.** Each shard is its own Raft group, so a batch for a pair of servers is still an entry for each shard. Their frames are shared already.
- **One loop for four cores.** It would halve the frames, and also the threads that restore snapshots at a start and apply a bulk load.

## Next

[sharing-packets.md](sharing-packets.md) went on from this list.

1. Count the network thread's wake-ups by the service of the frame. It is ten times its floor.
2. Have leaders pass on the slots that a sample listed, so that followers need not search again (0.04).
3. Let the optimising compiler have the plumbing once a server is warm. Its calls through interfaces alone (`itable stub`) are 4% of the background work; see [warm-up.md](warm-up.md) for why it is held back.
4. Look at due sensors in the order of their slots, and only then decide in a scattered order.
