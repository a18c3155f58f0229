# `restore --old-cluster-stopped` failed at every run in a large cluster

**Found by** an independent check of the operator's tools, with `lab/bugs/recovery/takeover_never_ends_in_large_cluster.py`. No release had it.

**How it showed.** The cluster had two million sensors that the backup lacked. Each run ended with "no server answered in time".

**Cause.** [The leap of versions](../numbers-across-clusters.md) saved all those sensors again inside the request that ends the restore, for which the command waits 30 s. Each run began a new leap.

**Fix.** The command first goes through the directory in pages of 10,000, a request for each. The last request then only checks that none is left. A longer wait would still have met a proxy's timeout.

**Test.** `InterruptedRestoreTest.aRestoreLeavesNoVersionForItsLastRequestToRaise`.
