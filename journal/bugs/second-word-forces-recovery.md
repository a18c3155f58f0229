# A second `servers recover` after a power cut forced a recovery

**How it showed.** An independent check read it from the code, and the simulation showed it. `status` says that the plain command forces nothing. Run again once the wait had ended, it began a recovery, which closes the registry and ends every cursor.
Run 3.2 to 3.6 s after the first, it also forced sound groups, whose sensors then lose their readings and count as having spent their budgets.

**Cause.** Whatever was not a waiting map began a recovery. And a group counted as stuck if two looks found no leader, even when the map, without which it cannot elect, had gone on only just before the second.

**Fix.** Both looks are taken again if the map has elected between them, also with `--lost`. With no server named, no group stuck, no recovery unfinished and no sensor missing, the command says so and does nothing.
A cluster that 0.1.0 created is the exception until its first recovery, since that pass is what mends its data.

**What was left.** A group that stayed without a leader for 5 s under a working map, with all its servers answering, was still forced. That [lost pushes](../forcing-only-stuck-groups.md), and is now mended.

**Test.** `PowerCutTest.shouldForceNothingWhenTheWordIsGivenTwice`. Its early case failed without the first part, and its late case without the second.

**Checked.** An independent check repeated the call on four real servers, one of them dead. A second call 8 s after the first did nothing, but calls that overlapped found the gap below.

**A gap in it (overlapping-words-force-recovery).** An independent check sent 5 and 38 such commands at once to real servers, and a recovery began in 2 rounds of 5. One had looked after another's word was taken, and before the map had elected.
The looks are now taken again in that case too. `PowerCutTest.shouldForceNothingWhenManyGiveTheWordAtOnce` failed before that. The check's script then forced nothing in two rounds of 41 commands.

**Cost.** Some 5 s more for a command that meets the map's election. The plain command no longer compares the directory with the shards of a sound cluster that 0.2.0 created.
