# A voter that is slower than its group's writes delays a change of members (open)

**Found** while fixing [slow-disk-blocks-repairs](slow-disk-blocks-repairs.md).

**How it shows.** A group of four takes 200 kB of writes a second, and one voter's fsyncs take up to 8 s. The drain of another voter has not ended after 90 s. By then the slow voter has applied 96 of 1,002 entries. Writes go on, and nothing is lost.

**Cause.** The change waits until appends to the slow voter carry all that is committed. An append holds at most 256 kB for each round trip through its disk, so it catches up only when the load eases.

**Not fixed.** Dropping the slow voter and changing members without it were both [ruled out on paper](../one-bad-disk.md). Slowing the group's writes during a change has not been tried.

**Test.** `OutrunVoterTest.theDrainEndsIfTheSlowVoterFallsBehind` is expected to fail. The same case at 1 kB a second passes.
