# Dropping cluster versions 7 and 8

Release 0.4.0 spoke versions 7 to 9, so it could run beside 0.2.0's data and 0.3.0's servers. Release 0.5.0 speaks 9 and 10.

**The problem.** Each feature since version 7 had a second way to work, for a cluster that had not been finalized. There were 14 such guards outside the cluster's history, and a class in the bridges that gave corrections new dates.
Three scripts in `lab/bugs` had found wrong answers on those second ways. Release 0.5.0 also changes the order of a recovery, and nothing had checked that beside a server of 0.3.0.

But every release's folders must still open. The options:

| Option | Verdict |
|---|---|
| Keep the guards | Nothing to do, and an upgrade path that nobody tests. |
| Refuse old folders, so that all go through 0.4.0 | The simplest. But `rescue` must open any folder, and the operator needs a second release. |
| Raise an old folder to version 9 by itself, as 0.3.0 did with those of 0.2.0 | Servers of 0.2.0 ignored the new frames. Those of 0.3.0 understand them, and exit on hearing version 9. So an operator who rolled one server by mistake would stop the whole cluster, with no way back. |
| Wait until every listed server answers with the new release, and then raise it | It needs the guards meanwhile, and a dead server holds it up. |
| **Refuse, unless the operator says `--all-stopped`** | Chosen. A mistaken roll costs one server's restart with the old release, and the message names both ways on. |

The folder goes to version 9, not 10, so that there is one way to finalize. It uses the path that exists for a disk that will not take a version: the server uses 9 at once, and writes nothing else until its `server` file says so.

**What stays.** Old entries and snapshots are still applied by their own rules. The six guards on the cluster's history stay too, in `Founder`, `MetadataCache`, `MetadataWatch`, `ClusterMembership`, `LoneStart` and `PeerAuthenticator`.
A folder of 0.4.0 can hold a recovery from before its finalization, the code that reads one must stay, and `MissedFinalizingTest` can make such a folder only by running that code at version 8. They go when the forks do.

**Cost.** A cluster of 0.3.0 stops once, or goes through 0.4.0. The Helm chart has no value for the option, so it must go through 0.4.0. A 0.5.0 bridge or feed gets its lines with `as_of` refused by servers of 0.3.0.

**Tests.** `ReleasedClusterTest` and `ReleasedDataTest` open each release's folders this way. `shouldLeaveTheFolderOfASkippedReleaseAloneWithoutTheOperatorsWord` checks the refusal, and that later starts need no option.
