# Lost servers came back on their folders

**How it showed.** After a forced recovery from a survivor that had missed a split, the lost servers booted, as `status` advised. 110 of 220 sensors vanished, 45 of them acknowledged since.
If the survivor was away just then, the two served as the old cluster, and what they acknowledged was lost.

**Cause.** Generations fenced only the groups that the survivor knew. The lost servers' new group had the id of the recovered cluster's next one, the recovered map was merged into their
old copy, and having dropped the survivor they passed the restart gate without it.

**Fix.**
- A recovery writes them off at [an epoch](../cluster-identity.md#a-lost-history). Peers refuse such a folder and tell it so; it keeps its files aside and joins empty.
- Group ids [leap](../recovery-as-a-state.md), and a recovered map replaces every copy whole.
- Two voters of the map that have both been stopped for over 35 s must hear from the third that they dropped. That has since been [widened](#a-survivor-that-had-been-replaced).

**What failed first.** An independent check found two holes in the last part, and each lost an acknowledged write.

| Hole | Fix |
|---|---|
| A recovery took 5 s, so the lost servers could be back within the 35 s, and take their stop for a restart. Seed 15 of the first `RandomDisastersTest` found it. | A recovery that names two servers does not force the map until 35 s after it began, and then looks again. Counting from when the survivor last heard them would spare most of that wait, but a survivor that was cut off cannot know when they stopped. |
| They did not wait for a server that was written off, though its folder can be the survivor of a second recovery. | They wait for it too. |

**Test.** `ReturningLostServerTest` has the first three reproductions as they were written, and one case for each of the above, which fails with only its fix taken out. With only the writing off
taken out, the case that looks for the old files fails; the first three then still pass, by the other parts. On real servers, the script that first showed it ends with 220 of 220 sensors on each, also with the wait.

**Checked.** `RandomDisastersTest` boots lost servers during a recovery, after it, and while every survivor is away, and disturbs any server meanwhile: [the counts](../recovery-as-a-state.md#seeds).
A simulated folder made of the files that were set aside opened, and after a recovery of its own had the write that the cluster had lost.

**Cost.** Such a recovery takes 30 s longer. Two servers that both stop for over 35 s wait for a written-off third that has not been removed, as for any dead one.

## A survivor that had been replaced

**How it showed.** Three lost servers that had replaced the survivor in the map's group are a whole cluster. If they returned while it was away they served, and what they acknowledged was set aside when it returned.

**Fix.** After a long stop the map [waits for every server that has ever held it](../waiting-after-a-power-cut.md), until that answers or is removed, or the operator says that no recovery was forced.

**What failed first.** A first fix waited for every server that is down, and left only a forced recovery as the way on. It was dropped for that cost, and the bug stayed open for a while.

**Test.** `shouldWaitForASurvivorWhoseCopiesHadAllBeenReplaced` fails with only the wait taken out, and `shouldWaitForASurvivorThatHeldTheMapOnlyForAWhile` with only the upkeep of the list. `PowerCutTest` has the cases that must not wait.

**Checked.** An independent check wrote off two of three real servers that had dropped the third, and started them while it was away, with one's `map.cache` damaged. In that one run they waited and refused a write, and both sensors were there once the survivor was back. A survivor that had been replaced was not tried.

**Cost.** A power cut beside a dead server that held the map, and was not removed, needs one command.

**Since [control seats](../control-seats.md),** three or more lost servers no longer wait for a survivor that they had replaced. They go on as the old cluster, which refuses the new token. Both tests now write with that token.
