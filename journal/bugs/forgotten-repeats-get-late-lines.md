# A long backlog that is sent again, or one sent after a removal, gets second lines

**Open.** Nothing is lost. Each second line is `late`, so a reader who leaves out what it has had, as the reference says, is not misled. 0.5.0 gave no such lines, since it dropped every push that came late.

**Found by** an independent check of the feed.

- A gauge sent 2,001 samples, and at once sent them again. That gave 2,000 second lines, where the stated memory allows one. With 2,000 samples it gave none.
- A gauge sent five samples, was removed and registered again, and sent them again. All five had second lines, and not only the one that was brought back.

**Cause.** `RecentPushes` looks at the last 2,000 pushes of a sensor. The oldest sample is not found, so it is added again. That crowds out the next just before it is looked for, and so on through the request. In the second case, the record of a removed sensor keeps only its latest pushes.

**Why it is not fixed.** We weighed these, and built none. The figures are estimates from the [measured costs](../every-push-has-a-line.md#what-it-costs).

| Option | What speaks against it |
|---|---|
| Remember 10,000 of a sensor | It only moves the edge. A late push of such a sensor costs five times as much, and so does its move to another shard, where it crowds out five times as many. |
| No bound for one sensor, and a hash table for long chains | One sensor's row could reach about 700 kB, and a merge goes in pieces of 128 kB. Moves would need a bound of their own, since each renews what it carries. This is the real cure. |
| Do not add a push that is older than the one it would crowd out | A short backlog of a busy sensor would then have second lines, and has none now. |
| A second chain for such pushes | It needs a new stored field, and a retry of 10,000 would still have 8,000 second lines. |
| Keep the memory in the record of a removed sensor | Those records stay on the heap, and each could grow by about 30 kB with nothing to expire it. |

**Tests.** Two expected failures in `FeedLinesOfASensorTest`: `aRetriedBacklogHasSecondLinesOnlyForWhatExceedsTheMemory` and `anEarlierPushIsRememberedThroughARemoval`.
