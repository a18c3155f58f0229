# A split put saved sensors on one server

**How it showed.** The burn, seed 10004380. One of two servers had no room for snapshots, a shard split, and the other's disk was wiped: five sensors were lost.
In a test with three servers, two of them short of room, 50 of 100 saved sensors went from three copies to one. That breaks guarantee 4, since one lost disk is a minority.

**Cause.** A new group was placed on however many servers could take a replica, even one. The parent had still been writing its log on the others, and it dropped the sensors once the child had them.
A new kind's first shard was placed in the same way. Only a full heap held a split back.

**Fix.** `PlacementDraft.canCreate` asks for two servers while the cluster has two that are not down. Splits, splits ahead of a load, new kinds, and the new plan for a group that could not be created all wait for it.
A forced recovery does not, since it must go on with what is left.

Waiting for as many servers as the parent has was the other choice. It would stop all splits beside one bad disk of three, and two copies already lose nothing with one disk.

**What failed first.** The first version refused inside the draft, where a test of recoveries makes a late plan of its own. The first test passed without the fix, since the two servers had not yet tried a snapshot.

**Test.** `LoneCopyTest`. Both cases fail without the fix. The seed passes, and is in `lab/failed-seeds.txt`.

**Checked.** An independent check refused snapshots to two of three real servers, and asked for splits, a new kind and an import. No shard split, and every group kept three copies, the new kind's too, which was accepted.
The third disk was then wiped and the others given room: the shards split, and none of 9,001 sensors was lost. That was one run.

**Cost.** While only one server has room, shards grow past their size, and a new kind whose replicas the others cannot even create has no shard until they can.
