# Telling damage from a torn write

**The problem.** A last block that fails its checksum is either a write that never finished, or one that was acknowledged and then damaged.
[The restart gate's page](restart-gate.md) says that the difference hardly matters. That held for three voters, where only one disk may be bad in any way.
With five, two may be damaged but only one may be an unnoticed old copy, and [a write was lost](bugs/damaged-last-block-loses-write.md).

| Option | Verdict |
|---|---|
| Take every bad end for damage | An ordinary power cut tears the end on most replicas at once, and would need the operator. Not built. |
| Write the mark before the acknowledgement, but do not sync it | It costs almost nothing, and would pass the script, which only kills processes. A real power cut can lose just the mark that matters. Not built. |
| Sync a mark only for groups of one and of five | Safe within the fault model, but one log serves all groups, and three servers would have no slack. Not built. |
| Sync a mark after every block | **Chosen.** It deletes the special case for a lone voter. |

A block and its mark are never under way together, so a crash tears at most one of the two files. Bad ends on both are therefore damage, even when the mark that would prove it is unreadable.
Marks count towards a segment's size, so the bound on the log's disk space stands. 0.3.0 reads the same marks, so there is no new format.

**Other places that we read for the same mistake.**

| Place | Outcome |
|---|---|
| A segment that ends early at a block's end | [A bug](bugs/old-copy-over-folder-halts.md), fixed |
| The copy of the last segment that a start makes | It had no mark, though what it holds is acknowledged afterwards. It has one now. |
| Snapshots | Sound: a checkpoint names each one's size and checksum. |
| A damaged `server` file | It passed for an empty folder's, and so [lost the cluster version](bugs/damaged-server-file-lowers-version.md). |

**Cost.** A write waits for two fsyncs in turn on each replica, where it waited for one. Records still share them, so a busy server writes larger blocks and not more.

On three servers that share one idle machine of 32 cores, a lone `PUT` of a sensor took 22.1 ms (20.3 to 22.7), where 0.3.0 took 19.6 (17.6 to 20.6). A load of 20,000 took 1.82 s, against 1.74.
Those are medians of three alternating runs of 79b4cc5a, so they include the other fixes up to there.
A slow disk counts twice: with fsyncs of 1.5 s on one of the two servers that are left, the first leaders came after 16 s in place of 8, and [some groups then had none for over 40 s](bugs/slow-disk-beside-dead-server.md).

**What it disturbed.** The second fsync shifts every simulation's timing, which showed five tests that hang on luck. Two expected failures passed, two planted bugs went uncaught in the drill `CUT_OFF`,
and `UnequalServersTest` saw one late move. [The drill is mended](bugs/cut-off-drill-passed-by-luck.md). [The late move was the end of a rest](leads-checks.md#tests-that-pass-by-luck). The planted early acknowledgement now also turns the marks off, since they caught it before the checker could.
