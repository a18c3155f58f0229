# A late write landed in the next kind of its name

**How it showed.** An independent check found it, on three real servers. One was paused for 4 s amid writes, while the operator removed the sensors and their kind, and put the kind again. Removed sensors were then back in complete answers,
could not be removed, and had a second ledger once registered anew. If the new kind had another family and the write was a move, the shard's leader halted, and again at every start.

**Cause.** Only a shard's fences stop a late `Place`, and a deleted kind takes them with it. The writer found its shard retired, and tried again by the kind's name. The new shard then read a model of the old family inside `apply`.

**Fix.**
- A row goes only to a group that was in the map while its intent was still open, since the kind cannot have been deleted by then. For any other group the writer first asks the directory whether the intent is still open.
  If others have finished it, there is nothing to place. If it is gone in any other way, as in a recovery, the writer looks again.
- A shard refuses an arriving row whose model is of another family, so a log that holds such an entry opens. No replica ever got past one, so none can differ.

**Test.** `KindPutAgainTest.aLateWriteLeavesNothingInTheNextKind` pauses a server at 20 moments of a registration, and of a move; both fail without the fix. `ShardStateTest` has the entry that halted, and fails without it too.

**Checked.** An independent check ran the scripts that showed it on real servers: 3 rounds of registrations and 5 of moves left no removed sensor and halted nothing. A log that had halted two servers of 0.1.0 opened after the upgrade (1 run). Removed sensors that 0.1.0 had brought back stayed listed after it, in 2 of 2 runs, until a plain `servers recover` removed them.

**Cost.** It should be next to none: one more read of the directory for a write that meets a new shard, or that is finished by another than its writer.
