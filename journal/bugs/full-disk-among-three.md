# With three copies, a full disk with the longest log blocks the election (open)

**Found** while fixing [full-disk-blocks-restart](full-disk-blocks-restart.md), whose fix covers four and five copies.

**How it shows.** All three voters lose power. One alone has a last entry, which was never acknowledged, and its disk is full when they start. The group elects no leader until that disk has room. Nothing is lost.

**Cause.** The longest log cannot lead, since it cannot store its vote. The other two cannot go on without it: for all they know, one of them acknowledged that entry and then returned on an old disk. `LongestLogOnBadDiskTest` has that story, and requires the wait.

**Not fixed.** The full server would have to send its entries without leading. That is [a new protocol](../one-bad-disk.md), and was not built.

**Test.** `FullDiskAmongThreeTest.aLeaderIsElectedIfThatDiskIsFull` is expected to fail: there is no leader after 30 s. The same case with room on the disk passes.
