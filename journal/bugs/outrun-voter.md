# A voter that is slower than its group's writes delays a change of members

**Found** while fixing [slow-disk-blocks-repairs](slow-disk-blocks-repairs.md).

**How it showed.** A group of four takes 200 kB of writes a second, and one voter's fsyncs take up to 8 s. The drain of another voter has not ended after 90 s. By then the slow voter has applied 96 of 1,002 entries. Writes go on, and nothing is lost.

**Cause.** The change waits until appends to the slow voter carry all that is committed. An append holds at most 256 kB for each round trip through its disk, so it catches up only when the load eases.

**Fix.** A follower that waits for its disk says how far it has queued the log, and the leader sends the next committed entries at once. One block of the log, up to 8 MB, then stores many appends.

**A second fix.** A disk that could not take its groups' bytes even in such blocks still held up a change. We had thought through three ways out, and built none:

| Option | Why not |
|---|---|
| Slow the writes to that disk's rate | One slow disk would then refuse writes, which a dead server does not. |
| Change without the slow voter's answer | The gate's witnesses rely on three voters knowing of the change. |
| Drop the slow voter as if it were dead | The drain in the test would still lack a third server. |

All three took for granted that the voter must draw level with the leader. It need not. The change needs it to store one entry, and a voter that falls further behind each second still reaches any given entry.
So a member that already votes now counts while it goes on storing (`Followers.advances`), and the wait for its proof ends only after a minute without progress. A newcomer must still draw level before it may vote.

**Cost.** Such a change takes as long as the voter's backlog, twice over. Until the voter has caught up, a group of three commits at its pace if another of its servers fails.

**Test.** `OutrunVoterTest`, whose third case was expected to fail and is otherwise unchanged.
