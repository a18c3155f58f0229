# When all disks filled together, every server failed `/readyz`

**How it showed.** An independent check of the fixes for bad disks found it (`lab/bugs/replication/filling_disks_fail_every_readyz.py`). All servers still searched and wrote, but a load balancer would have reached none. A lone server failed it too. No release had it.

**Cause.** A server counted a refused snapshot against itself, but told the others only of a stalled log. So each took itself for the only one.

**Fix.** It judges itself by what it tells the others, and a lone server stays ready.

**Test.** `StoppedDiskTest.noneOfTheDisksThatAllRefuseSnapshotsIsTheOnlyBadOne`. `BadDiskTest` had required the 503 of a lone server, and now requires it only beside sound peers.
