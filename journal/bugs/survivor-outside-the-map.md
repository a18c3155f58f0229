# A group that was recovered from a server that the map did not name could not be found

**How it showed.** In burn seed 10000362 a shard's three servers were lost while it was being copied to a fourth. The recovery went on from that one, and then failed with
"server index-9 did not answer in time". Ten minutes later the shard still had one copy, the map still named the three, and `status` said that this clears by itself.

**Cause.** Everybody looks for a group at the members that the map names. So did the step that brings those members up to date.

**Fix.** That step first asks the server that reports leading the group. The map then names the survivor within a second or two, and all others follow it.

**Test.** `SurvivorOutsideTheMapTest` recovers from a copy that had been dropped. Without the fix its recovery fails in the same way.

**Checked.** Nobody else has tried to break it yet.

**Cost.** None.
