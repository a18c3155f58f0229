# A blank replica claimed that the map had lost its data

**How it showed.** Burn seed 10009373 of 0.2.0, and then an independent check on four real servers. The cluster had grown from one server. The power failed while the map was being copied to a new server, and only the founder's disk was lost.
Two of three voters were sound, yet `status` said that data was gone. A plain `servers recover`, which should force nothing, then forced the map and spent every budget.

**Cause.** A replica that has yet to get its snapshot knows only the group's first members, here the founder alone. It found that "a majority" had lost its data, and `Diagnosis` took any replica's word for that.

| Option | Verdict |
|---|---|
| A blank replica never claims a loss | Where only blank replicas are left, nobody would say that data is gone. |
| The members ask their learners, which then ask back | The survey has done this since groups can have five voters, and it hides the first form of the bug. But a learner that was cut off for 20 s has been dropped, is asked by nobody, and still makes the claim. |
| Go by the replica with the longest log | Exact, but every heartbeat would carry a log position for each replica. |
| **Go by the whole replicas on servers that the map lists, if there are any** | The reports already say which those are. It also passes over a replica that was replaced long ago. |

**Test.** `BlankLearnerTest` has both forms. The second fails without the fix. The check's script passes.

**Checked with five voters.** An independent check repeated both forms in the simulation, on five voters and a sixth server that was being given the map. The new replica was still blank at the end in 10 of the 14 runs.

| Disks | Result |
|---|---|
| One wiped, or two (three different pairs) | `status` claimed no loss, `servers recover` forced nothing, and every sensor was kept. |
| Three wiped | `status` named the three as a lost majority, so the fix does not hide that true loss. |
| Two old, which is beyond the guarantees | No loss was claimed, and every sensor was kept. When one was the founder's, a write was refused once, and that led to [another bug](founders-old-disk.md). |
