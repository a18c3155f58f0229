# `--create` founded a second cluster

**How it showed.** The first server kept the tutorial's command line, with `--create` and no seed. On a new disk it founded a second cluster, answered `complete: true` with none of 120 sensors, and then merged with the first.

**Cause.** With no seed to ask, it could not tell a new disk from a first start. And nothing told the two clusters apart.

**Fix.** Without seeds, `--create` leaves `created-NAME` beside the credentials, and creates nothing while that is there, or if it could not be written. The server then waits for its cluster to call.
A cluster that a release created gets the mark at its next start. With seeds there is no mark: each has said that it belongs to no cluster, which is how one is created anew after a disaster.

If the mark is lost with the disk, the second cluster is still founded, but [its id](../cluster-identity.md) stops the merge.

**What failed first.** With the id alone, the sound servers would wait for ever for the founder's vote. So a server answers another cluster's surveys as an empty disk does (`Strangers`), and they go on without it.

**Test.** `CreationTest` for the mark, and `CreateLeftOnTest` for the merge. The second fails 3 of 3 without the fix. On real servers the founder now answers 503 until its cluster is back, and all keep their 120 sensors.

**Checked.** An independent check ran the script again, and started a real folder of aa481e6 with `--create` left on, which got its mark. It aimed no new case at the fix.

**Cost.** To create a lone server's cluster again with the same credentials, delete the mark. The first start without seeds needs a credentials folder that it can write.

**Since then.** The mark is gone, since a rebuilt machine loses it too. [A start without seeds never creates a cluster](../creating-a-cluster.md).
