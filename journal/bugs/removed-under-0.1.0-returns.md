# Servers that were removed before the upgrade came back, and sensors were lost

**How it showed.** An independent check found it on five real servers. Under 0.1.0, two servers split a shard, were lost in a forced recovery, and were removed. After the upgrade they started on their old folders and joined.
The next split then lost 51 of 200 acknowledged sensors, with complete answers and a healthy status.

**Cause.** There were two.

- A removed server is known by its folder's id, and 0.1.0 had none.
- A recovery by 0.1.0 made no ids leap. So the split got the id of a group that the map had forgotten and those servers still held, and took their replicas for its own. By reading, that needs no removal: a lost server that merely returns would do.

**Fix.** A folder that was in use before it got an id gets an even one, and every other an odd one, as before. No such folder joins under a name that has been removed.
And in a cluster that 0.1.0 created, new groups have ids from 1,000,000.

An id that 0.1.0 itself gave out twice cannot be told apart afterwards. A folder that an unreleased build has opened has an odd id, so only the second part protects it.

**What failed first.** Nothing.

**Test.** `ReleasedClusterTest.shouldKeepAReleasedFolderOfARemovedServerOutUntilItIsEmptied` and `shouldGiveANewGroupNoIdThatAForgottenOneMayHave` fail without the fix, on the folders of both releases.

The check's script passed when run again: the two servers stayed out, and all 200 sensors were kept through the split.

**Checked.** On five real servers, an independent check started two removed folders of 0.1.0 after the upgrade: both failed `/readyz` and did not join. In a second run only one had been removed, and both started before the others, under writes. The other joined, the next split got the id 1000000, and all 209 acknowledged sensors were there.

**Cost.** Ids of seven digits in such clusters.
