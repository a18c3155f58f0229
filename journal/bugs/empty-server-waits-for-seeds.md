# An empty server waits if none of its seeds has data (open)

**Found by** [the burn](../burn-before-0.5.0.md#the-operator).

**How it shows.** A server loses its disk while its other seeds are dead or empty too. The cluster calls on it, but it does not join until it is given a running server as `--seed`. `status` says so.

**Cause.** An empty folder [cannot tell its own cluster from an earlier one](wiped-joins-earlier-cluster.md) with the same credentials.

**What we considered.** We built neither of these.

| Option | Why not |
|---|---|
| Join a caller whose cluster is named in the note beside the credentials | The note outlives the folder also when the operator empties the seeds on purpose, to create a new cluster. All seeds are empty in both cases. One old server that still ran would then draw them back into the old cluster, whose groups have lost their data. |
| Take the cluster's id on the command line | That is safe, but it is a new option, and helps only those who set it beforehand. More seeds do the same today. |

**Test.** `OutdatedSeedsTest.shouldJoinByThemselvesThoughNoSeedHasData` is expected to fail.
