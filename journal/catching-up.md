# Coming back from a pause, a cut or a restart

## The problem

At 20,000 queries a second the no-wait p99 after a pause was 125 ms, and we had [put that down](hedging.md#what-apps-saw) to a bulk load before it. That guess was wrong, or at least not the whole cause.

We ran `peak-faults` with two million sensors on three servers of four cores. A temporary sampler took the stack of any loop's task that had run for 25 ms, and each search noted how long it waited for its proof and for its turn.
The p99 stayed between 40 and 460 ms for 15 s after the pause and the cut had *ended*. These were the stalls:

| On a group's loop | Stalls over 30 ms | Longest, ms |
|---|--:|--:|
| Planning reads | 269 | 567 |
| Building a shard from its snapshot | 16 | 4,024 |
| Loading a directory's snapshot | 14 | 3,181 |
| Applying readings | 103 | 1,392 |

A restarted server was worse. Its loops stalled for up to 7.8 s at a time, until 47 s after its start. Its warm-up got through only 3,644 searches, and its p99 was 1 to 2.6 s for the first 12 s after it said that it was ready.

A shard takes 80 ms to build, so how could one task take 4 s? And why would a directory that had had no writes need a snapshot?

## The cause

A leader drops a voter that has been silent for 5 s, and later gives it a new seat. The replica kept its log for that, but was started again from it: it read its snapshot and applied every entry since.
The offers of seats arrive in batches, so one task rebuilt dozens of groups. Any pause, cut or restart of over 5 s thus loaded the whole server once more, on its loops. And a stall of over 5 s can get a replica dropped again.

We found it only when a test for another fix failed with "waiting to be taken back into its group".

## What was built

| Change | Why |
|---|---|
| **The new replica inherits the old one's state** (`StateMachine.inherit`). Raft applies its log from the snapshot as before, and the driver skips the entries that the state already has. | It removes the second load. The cached forecasts survive too. |
| A leader keeps twice the usual log while a voter is behind or missing. | A busy shard takes a snapshot about once a minute, so even a short absence would otherwise cost a copy of many shards. |
| A fetched snapshot is read in the background (`prepareRestore`). | Moves and long absences still copy shards, and each held its loop for 80 ms or more. |

An inherited state is ahead of what Raft has applied for a moment. That needs four rules.

- No snapshot is taken until Raft has caught up with it.
- A replica that inherits from one that was itself still ahead must skip as far as that one would have.
- A leader's snapshot may be older than the inherited state, so even an empty one must replace it. An independent reading found that.
- If Raft discards an inherited entry, the leader's snapshot must come before anything more is applied. Otherwise the process halts, and the next one builds its state from the log. Our first version halted at the discard itself.
  But MicroRaft also discards all that it does not yet know to be committed whenever it installs a snapshot. `CatchingUpTest` failed on that only once its absent server had missed more than 256 entries.

We rejected two other ways. Loading the new replica in the background would leave the group without a replica here meanwhile, and the shared log and the surveys take that to mean that it is gone.
Taking one seat each tick would bound the stalls, but not the work.

## Before and after

One server of three was killed and restarted, with two million sensors and 12,000 queries a second by plain HTTP, which gives it its full share the moment that it is ready. One run each. The second (ecdf31c0) shared its machine with another trial.

| | Before | After |
|---|--:|--:|
| Ready after, s | 27, at its limit | 37, with its work done |
| Made-up searches in its warm-up | 3,644 | 50,000 |
| No-wait p99 in its first five seconds, ms | 248, 677, 1,334, 1,186, 1,992 | 84, 102, 31, 34, 20 |
| Searches that failed after it was ready | Over 5,400 | 0 |
| Longest task on a loop, ms | 7,840 | 1,164, about 12 s after its start |

The builds also differ by the warm-up's new limit and by unrelated changes, so we cannot say what each change gained by itself. `peak-faults` was not run again, so the p99 after a pause is not known for this code.

## The collector's pacer

A second cause showed on one overloaded server with 700,000 sensors, a heap of 1,050 MB and three shared cores. Shenandoah's one concurrent thread runs at nice 4, so marking took up to 1.9 s in place of 0.15.
The collector then puts threads that allocate to sleep: the loops for half of the time, and the query threads for a quarter. `-Xlog:gc+stats` shows it.
With the collector at nice 0 and no pacing, marking took up to 1.3 s, and there were eleven pauses of about 0.3 s instead. The p99 was no better.
