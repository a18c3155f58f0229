# A voter that is slower than its group's writes delays a change of members

**Found** while fixing [slow-disk-blocks-repairs](slow-disk-blocks-repairs.md).

**How it showed.** A group of four takes 200 kB of writes a second, and one voter's fsyncs take up to 8 s. The drain of another voter has not ended after 90 s. By then the slow voter has applied 96 of 1,002 entries. Writes go on, and nothing is lost.

**Cause.** The change waits until appends to the slow voter carry all that is committed. An append holds at most 256 kB for each round trip through its disk, so it catches up only when the load eases.

**Fix.** A follower that waits for its disk says how far it has queued the log, and the leader sends the next committed entries at once. One block of the log, up to 8 MB, then stores many appends.

**What remains.** A disk that cannot take its groups' bytes even in such blocks still holds up a change until the load eases. With fsyncs of 1.5 s, that is about 2.7 MB a second.

**Test.** `OutrunVoterTest.theDrainEndsIfTheSlowVoterFallsBehind`.
`theDrainEndsIfTheSlowVoterCannotTakeTheWritesAtAll` is expected to fail. Three other ways were thought through, and none was built.

| Option | Why not |
|---|---|
| Slow the writes to that disk's rate | One slow disk would then refuse writes, which a dead server does not. |
| Change without the slow voter's answer | The gate's witnesses rely on three voters knowing of the change. |
| Drop the slow voter as if it were dead | The drain in the test would still lack a third server. With a spare server it could help, but the planner would also have to keep that disk out. |
