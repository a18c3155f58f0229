# One full disk left a shard without a leader after a power cut

**How it showed.** An independent check of replication found it (`lab/bugs/replication/full_disk_blocks_restart.py`). Four sound servers of five elected nobody until the fifth was killed.

**Cause.** The full server had the longest log, which set everyone's bar. Only it was past its gate, and it may not stand while it cannot store. Each new survey found the same bar.

**Fix.** A barred replica's later surveys drop that answer, and spare the member as they would a dead one. See [the design](../one-bad-disk.md).

**Test.** `LongestLogOnBadDiskTest`. It showed the same for a hung disk, and checks that two of three still wait.
