# The id directory and the registry

## Who carries out a change

A change to a sensor is an intent in the directory, then Freeze, Place and Depart at shards, then Finish. The design has the
row order all changes, but leaves open who walks through the steps. The first option was reasoned out, not built.

| Option | Verdict |
|---|---|
| The partition's leader | A call of 10,000 rows is cut 16 ways and each part 80 ways, so shards get commands of 8 rows. It also needs a forwarding call, and the network may deliver that twice. |
| The server that took the request | Chosen. The call is cut 16 ways for the directory, joined, and cut 80 ways for the shards: 125 rows a command. |

Every step names the intent's epoch, so there is no lock and no owner. A reader that meets an intent finishes it, and the
partition's leader sweeps up those that two sweeps in a row have seen.

Each write first reads its row, and its intent counts only if the row still has that epoch. Without that, a frame delivered
late would undo a newer acknowledged write. Model uploads carry the next model version for the same reason.

## How an unchanged registration is recognised

The first plan was an 8-byte fingerprint in each row. It fails after a forced recovery: the directory would call a row unchanged
while its shard had lost it, and importing the file again is exactly how an operator repairs that. So the writer asks the
shard. That costs little, since nothing is logged: 2 million unchanged rows took 4.4 s.

## Memory

Measured as live heap after a collection, for 2 million ids of 11 bytes in 16 partitions:

| Layout | Bytes a row |
|---|---|
| `HashMap` from id to a record of kind, cell and epoch | 128 |
| Ids end to end in one array, a table of row numbers, three columns | 40 |

Rows are never deleted. That gives a listing cursor that never expires, and the tombstone has to stay anyway. The cost is a
row for every id ever used, and a fence in each shard that a sensor has left.

## What the tests found

- **A sensor came back with two owners.** `ConcurrentWritesTest` failed on 2 of its first 300 seeds. A move within one shard left no
  fence, because the newer copy there seemed fence enough. Then the shard split between the two places, and a late
  Place of the old version found nothing in its way. With the fence, seeds 0 to 1,499 passed.
- **The epoch did not stop a stale request.** We had assumed that it did. In the fault simulation a paused server woke holding a delete
  that the client had long since repeated elsewhere and followed with a new registration. It read the row afresh, and so
  deleted the new one. Now a write is dropped, after its read, if its caller has hung up or 30 s have passed.

## Bulk load

Three servers of four event loops on one 32-core machine that other jobs kept at a load of 40 to 70, so these runs are pessimistic
and noisy. One server's `Registry` was called directly with batches of 10,000, beside 1,000 queries a second. Each row is one run.

| Run | Heap | 2 million registrations | Splits | Incomplete answers |
|---|---|---|---|---|
| First version, 4 batches under way | 3 GB | 62 s | 88 | 10% |
| After shards made Place cheaper and moved snapshots off the loop | 1.4 GB | 34 s | 72 | 4% |
| The same, 12 batches under way | 1.4 GB | 39 s | 76 | 19% |
| The same, 4 batches, retries at most 100 ms apart instead of 500 | 1.4 GB | 45 s | 72 | 14% |
| The same, and all large shards split together | 1.4 GB | 48 s | 88 | 16% |
| As the second row, at a later commit | 3 GB | 43 s | 88 | 0.9% |

Every batch has rows in whichever range is sealed, so each split stalls them all. We guessed that more batches, quicker
retries or splitting in waves would hide that. None showed a gain, and none was kept. The profiled run (45 s) says why: its
event loops were about a quarter busy, and one server alone spent 11.8 s in collector pauses. Uploading 2 million models took 13 s in the first run and 8 s in the last.

There is no explicit brake on a load. The seal is the brake, and at most 30,000 sensors are split off at a time, which keeps the
state within one log command however far a shard has overshot.
