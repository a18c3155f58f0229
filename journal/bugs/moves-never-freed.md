# Moves filled the heap

**How it showed.** 10,000 sensors that moved 2,000 times a second killed all three servers after 598,000 moves, under `healthy`. With no more
writes, 150,000 dead slots were still there after 16 minutes.

**Cause.** A move, a change of attributes or a removal leaves a slot for listings under way, and only a rebuild frees it. That needed 3 s without
a write, and was begun by new slots, not expired ones. In a quiet shard it ran before they had expired, and then never again.

**Fix.** A rebuild begins when an eighth of the slots have expired, and applies the writes that it misses. A server does one at a time.
Five minutes of that workload is 240 MB of slots, and a rebuild holds them twice more. So once its replicas take a third of its heap, a server
keeps records for only 10 s. We chose that over refusing writes: a listing that gets a 410 can start again, and an anonymous one must not be able to
hold writes up. Moves that come faster still are [refused](heap-guard.md).

**Tests.** `ChurnTest`; all four cases fail if expiry starts no rebuild. On the real servers, 1,680,000 moves left 51 to 62 MB live at every look, and none was refused.
Frequent rebuilds had a bug of their own, found by running `removed-sensors-heap` again: each made the shard's 10 s notes of movers young again, so they never went. They now keep their age (`MoversTest`, which failed first).

**Cost.** A rebuild for each eighth of a shard that moves, after which the replica learns its calibration and demand again, as after a split.
On a server that is short of heap, a cursor over a shard with that many moves may last only seconds.

**An independent check** paged one cursor across servers through expiry, moves and a split, and ran 12 seeds of churn with faults. Nothing broke.
The landing also shifted the moment of an ordinary move into `TestCluster.settle`'s last look, which failed it. That now goes on waiting within the same limit, and the check found it as strict.
A second ran the real servers again: 1,680,000 moves, with under 60 MB live at every look.
