# Checking merges

An independent check of [large shards and merges](large-shards.md), and of the registration in five round trips. It read the changes, and
then tested them in simulations and once on real servers.

## What broke

**A complete answer could lack a sensor.** A search asks each shard for its own range. The donor could answer before the merge, and the lower
shard after it. A sensor that had meanwhile moved from the lower range into the donor's was then in neither part.

The lower shard did name its arrival. But the coordinator took any arrival as a sign that the part showed the sensor, which was true while
a shard's range could only shrink. The guard for torn rounds did not apply, since no shard had sent the search on to a successor.
Reading the code suggested this, and `MergesUnderFaultsTest` then listed 198 of 200 sensors, as complete, on its second seed.

The cure has two parts, and `QuickMovesTest` has a case that fails without each:

1. An arrival counts as shown only if its place is in the part's own cells.
2. If the merged shard is split again before it answers, the arrival leaves with the upper half, and nothing names the move. So a shard that
   has grown also notes the departure of a move within itself.

`Round.isTorn` is probably redundant now. It was left in, and that was not tested. It was [tested and deleted later](structure-before-0.5.0.md#the-guard-for-torn-rounds).

Staging this through the network failed in four tries. A server without the middle shard hands the whole query on. One that holds the donor
either gave an incomplete answer when its links were cut, or answered before the move when they were slow. Making the two parts by hand took minutes.

**The status counted a donor's sensors twice,** 60 of 40, for the second or more that both shards hold them. It now leaves out the donor once
the lower shard has all its rows. While the rows are being copied, those that have come are still counted twice.

## What held

`MergeBesideOtherWorkTest` does each of these at each of a merge's seven steps, with one seed and three servers:

- a power cut of all servers;
- the lower shard's leader coming back on an old disk;
- the controller pausing until the merge has ended and the shard has been split again;
- a rescue from one server, and from all;
- the listing that a backup makes;
- the start of a restore, while `seq` is watched;
- deleting the kind, and making it again.

`MergesUnderFaultsTest` merges and splits all the time, on five or seven servers, through power cuts, pauses and one-way cuts. Sensors move
and push. Every complete count and paged listing must have each sensor once, and the feed each saved push once, with no gap.
Only seeds 0, 1, 3, 5 and 7 were run, and they showed nothing but the fault above.

### On real servers

Three servers of 0.4.0 were loaded with 20,000 sensors in shards of about 400, and upgraded one at a time. The traffic was 40 queries a second,
with 2,000 registrations, 1,500 moves and 1,500 re-registrations. The build was that before the cures above, with one change: the first rest
was cut from ten minutes to 30 s.

| | |
|---|---|
| Merges, with no command but `upgrade finalize` | 24, which took the cluster from 67 groups to 43. They came about 2 s apart, with a pause after each fault. |
| Faults | `kill -9` of a follower during a merge, which then ended. Later the same for the metadata's leader, probably between two merges. |
| Queries | 10,827, none failed or incomplete |
| Promises, by `harbinger check` | None broken, and all 22,000 sensors read back. The run was too short to test the budget. |

A first try, with the unchanged build, never became healthy after its first restart. That machine had eight times as many runnable threads
as cores, and its groups kept losing their leaders. On idle cores the same step took 6 s.

## Read, and found sound

- **A ticket from an unconfirmed issuer.** A server that leads again might issue from its old range. But it counts as leading only once it has
  applied every earlier entry, which includes any later range.
- **A donor that still has arms,** just after an upgrade is finalized. Each frame carries the cluster version, so the seal is logged under the new one.
- **Departure records that expire in a stalled merge.** The next attempt sends every row again.
- **A merge that flaps with a split.** A merge needs more shards than the number below which the small size applies, so it never crosses that line.

## Not tried

- Shards anywhere near 100,000 sensors, and full heaps or disks during a merge.
- A merge beside a drain, or beside a forced recovery of other groups.
- Watches, ages, verified labels and wrong clocks across a merge, beyond the tests that came with it and the real run's checks.
- A client with stale metadata, other than the real run's.
- The registration in five round trips was only read. None of these tests had sites far enough apart to use its leases.
