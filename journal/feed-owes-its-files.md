# How the feed's files are kept from being lost

The list of a shard's chunks is replicated, but each server writes their bytes by itself, in the background. Nothing waited for that. [A burst of pushes](bugs/slow-disk-loses-feed-files.md) lost a tenth of its readings, and [a drain](bugs/drain-outruns-the-feed.md) could lose nearly all.

## Who waits for a slow disk

| Option | Verdict |
|---|---|
| Write chunks faster, with several files to one fsync | It moves the limit, and still loses data beyond it. It may be worth doing for speed. |
| The leader refuses pushes by its own backlog, and followers discard as before | This was the first plan. With a quick leader and two slow followers, the leader has the only copy of acknowledged readings, so one failure loses them. A server that replays its log is a follower too, and would discard chunks that it had held as leader. |
| The leader refuses while any member has a backlog | One slow disk would slow every shard that it holds, which the cluster otherwise avoids. |
| The leader refuses unless a majority say that they keep up, and the rest discard | Silence would have to count for or against a server. Either way a discard rests on a guess. |
| **A server lets go of a chunk only when a majority say that they have its file. If it still has too much, it asks the leaders to wait.** | Chosen. Every discard rests on evidence. A slow minority is never behind, so it holds nobody up, and with one server dead the slow one rightly sets the pace. |

Only the first was weighed with numbers (three fsyncs of 20 ms for 128 kB). The others were ruled out by the cases in the table, two of which are now tests.

A server asks above 6 MB and is behind above 8 MB. The gap gives a slow minority time for one round of questions. A calm server sends nothing.

Servers of 0.5.0 cannot be asked. Until the upgrade is finalized, a leader goes by its own backlog, and a follower lets go of what is above 32 MB, as 0.5.0 did above 16 MB.
