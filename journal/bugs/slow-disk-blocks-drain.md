# A slow disk kept another server's drain from ending

**How it showed.** An independent check of recovery found it (`adb4a9b2:lab/bugs/recovery/slow_disk_blocks_drain.py`). A shard that took pushes was still on the draining server after 80 s.

**Cause and fix.** Those of [the repair that such a disk held up](slow-disk-blocks-repairs.md).

**Test.** `SlowDiskTest.anotherVoterIsDrained` and `theLeaderIsDrained`.
