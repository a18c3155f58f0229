# Replication and storage

A server holds about 130 groups. A thread, a file or an fsync for each would swamp four cores, so they share loops,
frames and one log. The timings below come from a shared 32-core virtual machine under a load average of 35 to 70, so
differences under about a third mean little.

## A plain log or RocksDB

Both were driven by one writer that waits for each batch's fsync, over 130 groups, in four alternating runs. RocksDB
11.8.1 had no compression and recycled its write-ahead files. In the bulk case each group was truncated every 16 entries,
by `deleteRange` or by a checkpoint. This was a throwaway benchmark of the two stores; RocksDB was never put under Raft.

| | Segmented log | RocksDB |
|---|---|---|
| 4 entries of 100 B: median | 0.27 to 0.48 ms | 0.24 to 0.27 ms |
| The same: p99 | 4.2 to 7.3 ms | 2.7 to 4.1 ms |
| The same: CPU a batch | 190 to 383 us | 150 to 177 us |
| 8 entries of 256 kB: throughput | 250 to 335 MB/s | 283 to 332 MB/s |
| The same: CPU a batch | 2.4 to 4.2 ms | 5.3 to 9.3 ms |
| The same: bytes written for each byte stored | 1.00 | 2.6 to 3.6 |

RocksDB is a little quicker on small writes, probably because it overwrites recycled files and syncs on the writing
thread. It costs about twice the CPU and three times the disk traffic in a bulk load, since it sorts data that we never read
back. What decided it is that RocksDB cannot run on the simulated disk, so every fault seed would have tested another
store than the one we ship.

## Compaction without reading

A segment can go once every group has a checkpoint after it. A checkpoint is the group's state and its entries since the
last snapshot, which are on the heap anyway. So an idle group frees old segments with a small write, and needs no
snapshot. A fixed number of segments would feed on itself when the live tails are larger than that, so the limit is twice
the live bytes and four segments.

## Sharing an fsync with a library that expects its own

MicroRaft takes `flush()` to mean durable. The plan was to hold back everything, readings and probes included, until the
shared fsync. But the library applies entries as soon as it thinks them committed, so that would have needed a second
apply queue. We drop its flush task instead, and tell it the leader's durable index ourselves. Commits are then true when
they happen, only replies and votes wait, and the leader's fsync runs beside its followers'.

## What we had to work around in MicroRaft 0.9

| Behaviour | What we do |
|---|---|
| A snapshot soon after another moves the start of its ring buffer backwards, onto entries that are gone. The leader then throws, and swallows the exception. Seeds 7, 13 and 26 found it. | Take every snapshot ourselves, just ahead of the library's. |
| It keeps a number of entries from before a snapshot, whatever their size. | Entries are holders, emptied 3 s after their snapshot. |
| It repeats an unanswered append on a timer, and sends no heartbeat between. | Pulses that need no fsync, and a resend time that grows with size. Disks that take 3 s to sync cause no election. |
| Its election timeout is fixed, and a vote takes two fsyncs. | Double the timeout after each failure. |
| It walks back one entry for each round trip. | The follower says where to resume. |
| Timeouts are whole seconds of a clock. | Its clock moves a second at each 200 ms tick, and so stands still while the process is stalled. |
| It tells each follower of each commit, and the follower replies. | Leave that to the next append, read or heartbeat. A write takes four frames, not eight. |

## Cost

Three servers of four loops in one process, with mutual TLS on loopback and 130 groups of a trivial machine:

| Load | Cores in all |
|---|---|
| Idle | 0.04 |
| 1,300 writes a second, with commit notices | 0.94 and 1.15 |
| The same without them | 0.70, 1.00 and 1.01 |

The gain from dropping the notices is within the noise here. More than half of the CPU is in the kernel: at this rate hardly
any two writes share a frame or an fsync, so the cost is wake-ups and system calls, not Raft.

## Checkpoints that fed on themselves

`storm-front` ran out of heap in its first minute of load, with 8, 16 and 18 GB. We first suspected that day's changes to the audit files and the
forecasts, since the commit before them ran. But the heap was the simulated disks, and the allocations were all blocks of the shared log.

At each new segment the log asks the groups that hold old segments for a checkpoint, and it counts one only once it is durable. If their tails
together filled more than a segment, those still queued were asked again, and each queued another copy. The copies filled segments, which asked for
more. On a real server that fills the disk. The fault was old; the day's changes had only moved a seed onto it, and the burn's logs are too small
to span two blocks.

Asking each group once, in `Segments`, would lose an ask that comes before its replica is loaded. So the log still asks every time, and a replica
whose checkpoint is queued ignores it (83b482e). `StorageTest` has the case: the old code runs out of memory on it.

## A failed fsync, and the last block

Two ways to lose an acknowledged write were found by reading. After a failed fsync Linux marks the pages clean, so a restarted
process read the block back whole, appended behind it, and left a hole for the next power cut. And a bad last block was always taken
for a torn write, which on a lone server could be an acknowledged one. The simulated disk had neither fault; now it has both.

| For the failed block | Why, or why not |
|---|---|
| Cut it off and write it again | It may as well have been acknowledged, and the power can go between the two steps. |
| Overwrite it in place | The disk interface only appends, and a torn overwrite is again a lost write. |
| Repeat it in a new segment | Needs a new record, and recovery would have to read segments out of order. |
| **Copy the last segment, sync, rename** | No new format. It writes up to 40 MB at each start, and also moves the segment off a bad sector. |

| For the last block | Why, or why not |
|---|---|
| Acknowledge after a following block | The two share a sector, and a file that is cut short loses both. |
| Write the log twice, with both fsyncs at once | Repairs as well as detects, but doubles the bytes, and leaves snapshots with one copy anyway. |
| **A mark in a file of its own, synced after the block** | A second fsync, only for blocks that hold a lone voter's records. It also shows a segment that is gone. |

Damage at the end must outlive a second crash, or the copy would make the log look clean before every group has recorded that it is
incomplete. So the copy keeps a gap there, and ends in an empty block.
