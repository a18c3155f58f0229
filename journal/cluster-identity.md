# Telling clusters, folders and histories apart

A server was only a name, and every cluster had the same id. Three bugs came of that: `namesake`, `earlier-cluster-folder` and `lost-server-returns`.
Each frame now carries four numbers, about 30 bytes, which the `server` file keeps. `Doorkeeper` checks them before anything else sees the frame.

| Number | Made | Turns away |
|---|---|---|
| Cluster id | At creation, from the founders' folder ids | Another cluster with the same credentials |
| Folder id | At random, when a folder is first used | With the address: a second process of one name |
| Tenure | Raised when a name passes to another folder or address | The earlier holder |
| Epoch | Raised by a forced recovery, in the map | A written-off folder |

The map has them all too. It spreads them, and stands in for a damaged `server` file. It does not decide them, since a replacement must be able to join while the map waits for it.

## The cluster's id

| Option | Outcome |
|---|---|
| The founder draws it | Two servers with `--create`, or one that tries again after a crash, would draw two. Before, both were harmless. |
| **The sum of the founders' folder ids** | As random, and the same for every try |

An empty folder joins [only the cluster of its seeds](bugs/wiped-joins-earlier-cluster.md).

Released folders have no id. **All count as cluster 1**, which needs no agreement and no step. Drawing an id at the upgrade would not tell two of them apart either,
since a folder that has not been upgraded would have to be let in by both. So two clusters that 0.1.0 created with one set of credentials still cannot be told from each other, but can from any later one.

## Who holds a name

| Option | Outcome |
|---|---|
| The map decides | A replacement cannot join while the map waits for it. |
| The folder id decides | A copied folder has the same id, and a wiped or restored one another. |
| Each peer decides | Two peers can choose differently, which is the bug. |
| **The holder keeps the name while it answers; a successor takes the next tenure** | All rank two claims alike, without a quorum. |

A peer that hears a second process calls the holder's address, and tells the second how long the holder has been silent. The second takes over:

| The holder | After |
|---|---|
| Has the same address, where the second process answers | One round trip |
| Has the same folder, or counts as down | 3 s of silence |
| Is any other | `dead_after_s` of silence |

It first puts its replicas back behind their gates, so to its groups it is a restart on an old disk. That is safe once the earlier holder is no longer heard.
A peer stops hearing it at the successor's first frame, or when the map says so. What is left: the earlier holder runs, no informer of the successor reaches it, and a
peer that does reach it hears neither the successor nor the map. A leader drops a voter after 5 s of silence, and the successor then gets a new seat, so that peer's groups must also have kept the old one.

## A lost history

A folder is written off if its epoch is below the one that the map has against its name. Peers refuse it and tell it so. It copies its log and map to `written-off-EPOCH-*`, renames its snapshots
likewise, deletes its replicas, forgets its map, and only then stores the new epoch, so a crash repeats the steps. Halting for a supervisor to restart it would have been simpler, but not every server has one.
Only the holder of a name can tell it so: a recovery that is forced on a replaced machine writes nobody off.

## Cost

The servers' protocol is 4 and the folder's format 2, so 0.1.0 can neither join nor open a folder. A server that moves takes 3 s longer to join.
