# With three copies, a full disk with the longest log blocks the election

**Found** while fixing [full-disk-blocks-restart](full-disk-blocks-restart.md), whose fix covers four and five copies.

**How it showed.** All three voters lose power. One alone has a last entry, which was never acknowledged, and its disk is full when they start. The group elects no leader until that disk has room. Nothing is lost.

**Cause.** The longest log cannot lead, since it cannot store its vote. The other two cannot go on without it: for all they know, one of them acknowledged that entry and then returned on an old disk. `LongestLogOnBadDiskTest` has that story.

**Fix.** A voter that is short of its bar copies the entries from the full server, passes its gate and is elected. [One bad disk](../one-bad-disk.md#copying-entries-without-a-leader) says why that is safe.

It also copies that server's snapshot, if its own log ends before it or differs from it. A snapshot is committed, so it then has all of that log that was.
Entries are gathered over several messages until they make the log more complete, and none is taken from before the commit index.

**Cost.** One new message, which 0.3.0 ignores.

**Tests.** `FullDiskAmongThreeTest.aLeaderIsElectedIfThatDiskIsFull`, and the three-server cases of `LongestLogOnBadDiskTest`.
