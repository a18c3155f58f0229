# `seq` fell after a second restore, with true clocks

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/operating/seq_falls_after_second_restore.py`.

**How it showed.** A restored cluster resumed 40 gateways one at a time, and was lost. The next cluster to restore that backup gave a `seq` that was 600 million lower.

**Cause.** A new cluster starts its numbers at the time in microseconds. But each resumed gateway, run of `restore` and round of a recovery added 2^24 to the floor, which stands for 16.8 s. So the floor ran ahead of the clock.

**Fix.** The floor rises by no more than the time that has passed. See [the design](../numbers-across-clusters.md).

**Test.** `SuccessiveClustersTest`, the cases whose names begin with `seqRises`.

**Cost.** A request that resumes gateways waits up to 1.05 s if another has just done so.
