# What a contact costs the servers

With few queries, 330,000 sensors still took 1.4 cores over three servers. We had taken that for the price of Raft, learning
and planning, at about 600 µs a contact. The scheduler's counts said otherwise: the servers' threads woke 19,500 times a second,
and `epoll`, `send`, `write` and `fdatasync` led the profile. Applying entries, learning included, was under a tenth of it.

One entry took about 25 wake-ups across the three servers. Most held a single charge or a single outcome, since a shard makes
only a few tens of contacts a second.

## What changed

- **An outcome that no query awaits wakes nobody.** The connection's thread leaves the report in the prober's inbox. It is heard
  at the next task and shares the next entry, at most 200 ms later. A forecast that is minutes old does not notice.
- **The beat went from 10 ms to 25 ms,** and demand now travels on it. A busy beat sets the next one itself: setting a timer from
  another thread had woken the loop just for that. The time that a request spends waiting for the beat comes out of its own wait, so
  a query keeps back 10 ms for the reply where it had kept 20.
- **The log writes and syncs on one thread.** It had written on a background thread, behind any snapshot, and synced on another.
- **A follower studies fewer samples of demand,** at a greater weight. Only the leader reads ahead.

`trial` of 330,000 sensors at 500 queries a second, over 25 s after a warm-up of 70 s, with about 1,150 contacts a second. One run
each, on a machine with more work than cores, which makes every wake-up dearer. The second also has a faster scan, and has the
leader hold requests for a busy gateway.

| Threads | Cores before (7f55569) | Wake-ups a second | Cores after | Wake-ups a second |
|---|--:|--:|--:|--:|
| `network` | 0.446 | 5,674 | 0.305 | 4,034 |
| `loop` | 0.378 | 5,761 | 0.219 | 2,454 |
| `sync` and `background` | 0.224 | 4,445 | 0.094 | 1,716 |
| `query` | 0.295 | 3,580 | 0.260 | 3,153 |
| All but the compiler's | 1.362 | | 0.896 | |

The network thread also confirms reads, so much of what is left there belongs to queries.

## Is the beat free?

It adds up to 25 ms before a probe and again after its reply, and a further round of reads waits nearly a whole beat.

We first compared replays of 20 minutes at noon, with a beat of 2 ms and of 25 ms, on three seeds. They cannot settle it: each run's
price takes its own path, and moves a kind's contacts by a tenth.

| Beat | Contacts a sensor-hour | Bays missed, % | Verified, % |
|---|---|---|---|
| 2 ms | 4.27, 3.77, 3.99 | 3.81, 4.70, 4.34 | 97.9, 96.6, 94.9 |
| 25 ms | 4.38, 3.59, 4.00 | 3.73, 5.71, 4.21 | 96.1, 94.4, 95.3 |

So we ran the whole day of bays, the kind whose queries wait most, in the harness, with every reply delayed.

| Delay | Contacts a sensor-hour | Missed / false, % | Verified, % | Mean wait, ms |
|---|--:|--:|--:|--:|
| None | 2.819 | 2.23 / 1.26 | 96.0 | 341 |
| 35 ms | 2.779 | 2.25 / 1.27 | 95.8 | 373 |

Both pass every gate, and the difference is no more than a step along the usual curve of errors against contacts.

Docks and air are mostly read ahead, so they would feel the later outcomes and the followers' thinner study. We replayed ten hours of those two kinds
alone at eab2652, as it is and with the 10 ms beat, prompt outcomes and the full study put back. One run each:

| | Docks: contacts, missed / false in % | Air |
|---|---|---|
| Put back | 4.42, 0.83 / 0.52 | 3.28, 0.49 / 0.55 |
| As it is | 4.40, 0.81 / 0.54 | 3.35, 0.50 / 0.57 |

Air's 2% may be chance or a real cost; one pair of runs cannot tell.

## Why short runs make more contacts than they did

Runs of 15 s on two million sensors made 7 to 11% more contacts than the tag `baseline`, and the beat was the suspect. These are
replays of 330,000 sensors at the same demand for each, over the 15 s after a warm-up of 25 s:

| | Contacts a sensor-hour |
|---|--:|
| `baseline` | 15.0 |
| A beat of 1 ms, of 10 ms and of 25 ms | 18.6, 18.2, 18.4 |
| 10 ms, with d239202 undone | 13.6 |

It is not the beat. A cluster that has just started knows readings an hour old, and reads as fast as its gateways allow, at six times the day's rate.
Since d239202 each turn spreads its reads ahead over all of a shard's gateways, where it had filled one at a time, so more of that backlog falls in the first minute.

## Half as many loops

A lone entry wakes threads about 30 times over three servers, and we could see how to save only three of those. What scales is the number of loops, since each has its own beat, frames and
fsync. So a server now has one for every two cores, which a bulk load keeps 30% busy. Timers of 200 ms or more also run on a grid of 100 ms, so a loop plans for all its shards in two wake-ups a period.

Wake-ups a second over three servers, with 600,000 sensors in 80 shards. One run each on a crowded machine, where CPU time says little. The last column also has the rebuilt query path.

| | Threads | a399916 | With leases | And fewer loops |
|---|---|--:|--:|--:|
| No queries | All | 4,355 | 4,070 | 2,508 |
| 2,000 queries a second | `loop` | 3,365 | 3,608 | 1,910 |
| | `network` | 2,781 | 2,925 | 2,812 |
| | `sync` | 2,962 | 2,925 | 2,383 |
| | The three, in cores | 1.38 | 1.19 | 1.16 |

The aim was half, and only the loops came near it. We had expected leases to quieten the network's thread, but at this rate their notices of commits replace the rounds one for one. The rest is three
servers' beats arriving at different moments. A beat of 50 ms would halve that, and add 25 ms to every query that waits for a sensor, for about a tenth of a core a server. We left it.

## Not built

- **One fsync a beat.** A server still makes about four, because its loops' entries arrive a moment apart. Waiting for them would
  slow every lone write, for a part of 0.08 cores.
- **Putting idle groups to sleep.** Their ticks were 2.5 to 4% of a small city's replay and did not show in a real server's profile.
  That is too little for a second way of detecting a dead leader.

## Fewer gateway frames

A probe on an idle link cost five frames: a request for the status and its reply, the probe, a bare status, and the outcome. Now only a refusal asks for the status, and
a quiet gateway sends it with the outcome. We hoped to halve the gateway threads' cost, and did not. `trial` of 150,000 sensors at 148 contacts a second, over 42 s, old and
new in turn on a machine with more work than cores:

| For each contact | Before | After |
|---|---|---|
| Gateway threads, µs | 299, 273, 297 | 247, 286, 191 |
| The same, over the query threads' time in that run | 0.19, 0.18, 0.18 | 0.17, 0.18, 0.16 |
| Their wake-ups | 2.4, 2.4, 2.4 | 2.2, 2.1, 2.1 |

So it is about 8%, close to the noise. These figures hold the fixed costs too, and do not compare with the 85 µs of one more contact. We guess that most of what is left is each
connection's tick and receipt, twice a second. In this city the loops and the network threads each cost over four times as much.
