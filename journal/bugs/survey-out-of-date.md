# A second bad disk makes a survey's earlier answers untrue

A group of five promises to outlive two bad disks at once. An independent check found two ways in which it lost an acknowledged write. `TwoBadDisksTest` tells both.

Both begin alike. The leader A sends a write to E alone, and E acknowledges it. E then restarts on an old or wiped disk, and begins its survey. A still counts E's acknowledgement.

**The leader is wiped.**

1. B, C and D answer E, without the write.
2. B stores the write, and A commits it with B and E.
3. A's disk is wiped, and A answers E that it has no replica.
4. Nobody is silent, so E needs no fence, and its bar lacks the write. C, D and E elect a leader.

**A fence is wiped.**

1. B raises a fence against the silent A, and confirms that to E. The same request is slow to reach C and D.
2. B's disk is wiped. Its own survey hears A, C and D, so it neither fences A nor finds a fence to adopt.
3. A commits the write with B and E.
4. C and D raise their fences. With B's old answer, E's survey is complete. C, D and E elect a leader.

## The cause

A survey adds up answers from different moments. With one bad disk each answer stays true. With two, a disk can go bad after the survey has counted on it, or after others have answered.
The Spin model did not show it: it has one survey under way at a time, and by default takes a survey's answers in one step.

## The fix

Where a configuration has five voters, a complete survey asks everyone once more, and must be complete again by the new answers alone. The bar is the higher of the two.
A leader that lost its disk before the first round ended has made all its commits before the second begins. A voter that loses its fence after its second answer finds the others' fences to adopt. It costs one round trip at each start.

All three cases of `TwoBadDisksTest` read 7 in place of the acknowledged 8 before the fix, and pass with it. A smaller group has only one bad disk at a time, and keeps its single round.
