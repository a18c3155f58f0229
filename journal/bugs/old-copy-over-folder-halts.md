# An old copy that was unpacked over its folder halted the server

**How it showed.** An independent check of replication found it (`lab/bugs/replication/old_copy_over_folder_halts.py`). Each start ended with "failed to get log entry". The test showed worse: a lone server went on from the older state of a quiet group, without a word.

**Cause.** The old first segment ended cleanly at a block, and the newer second one stayed. Nothing said that anything lay between them.

**Fix.** A segment's first block gives the length of the one before, and a shorter one is damage. 0.3.0 ignores the field, so it needs no cluster version. Segments that 0.3.0 began lack it, until the log has moved past them.

**Test.** `DamagedLogEndTest.anOldCopyOfASegmentBeforeANewerOneIsDamage`.
