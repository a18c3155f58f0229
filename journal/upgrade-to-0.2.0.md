# Checking the upgrade to 0.2.0

Many fixes changed stored formats and the applying of entries at once. An independent check asked two things of 47b4fe5 and aa481e6.

## Do their entries lead to their snapshots?

Each release recorded its shards' commands, results and snapshots: in its own burn, and for 60 seeds of random commands. This code replayed the commands from each snapshot, and compared what it reached with the next.

| Release | Commands | Snapshots | Differences |
|---|--:|--:|---|
| aa481e6 | 264,000 | 5,500 | None in any result, row, model or ledger, but after a [lowered capacity](bugs/lowered-capacity.md) |
| 47b4fe5 | 197,000 | 4,600 | None in registrations, ledgers or charges' numbers. Readings after a move or an [impossible value](bugs/impossible-reading-differs.md), with their misses; and models. |

The comparison at the upgrade brings readings together. Models from 47b4fe5's last entries stay slightly apart, since that release's learner is gone, as they did at an upgrade to aa481e6.
Replicas may then state slightly different chances. `ReleasedLogTest` keeps a few of the random seeds; it fails if the older rules for answers are taken out.
The directory's and the map's changes were read, and are inert without their new fields.

## Does a real cluster come through?

Three real servers held 5,000 sensors with every field, keys, kinds, fitted models, moves and removals, behind the release's own simulated gateways. They were stopped within 0.25 s of asking for six splits.

| From | Also | Result |
|---|---|---|
| aa481e6 | 97 arms; killed | Whole |
| aa481e6 | A forced recovery; replicas at different snapshots; upgraded one at a time; SIGTERM | Whole. The release refused the upgraded folder, and left it sound. |
| 47b4fe5 | A forced recovery; replicas at different snapshots; killed | Whole, but 57 sensors that had just moved lost their readings, which no longer follow a move |
| Each, again after the last fixes | Replicas at different snapshots; killed | The same |
| aa481e6, with one dock | Snapshots [spoilt by a NaN](bugs/first-answer-out-of-service.md) | Healed |

Whole means healthy within 20 s, with the splits finished, the same kinds, keys and settings, every sensor's fields and versions, and no lower `seq`. Every folder then had cluster id 1.
Replayed from the folders to a common entry, all replicas were equal, but for up to eight models and some shared weights from 47b4fe5.

The releases' Java clients, in each of their formats, their gateways' protocol and their commands kept working, but for `backup`, and 47b4fe5's `export`, which are [refused](bugs/older-command-backup.md).
Their backups restored whole. The `restore` of aa481e6 left the gateways paused without saying so, and the older commands' `restore` has been refused since.

## By the changelog alone, under load

Another independent check took four servers from 47b4fe5 to 902762ad, with one of them dead and removed as step 1 says. The release's Java and JavaScript clients ran throughout, and so did its reference gateway, with 80 HTTP and CoAP devices, until step 5.
Then one server was wiped, and all were killed.

| Checked | Result |
|---|---|
| 3,028 sensors, some with odd ids, 2,600 with readings; kinds, keys, settings and gateways | The same after the upgrade and after the faults. No model was lost, and no `seq` fell. |
| 600 ids that were written meanwhile, and 883 registrations by the old Java client | None lost |
| 1,838 whole answers to the old clients, with 7,067 verified rows | Each had its scope, and each verified row a reading of the last 5 s |
| 430 contacts with the devices | None beyond its bucket |
| The old backup, in a new cluster | Whole, and a revoked key stayed revoked |
| Eight listings from each release, begun before moves, a split and the upgrade | Each went on with exactly the sensors of its first page |

A second upgrade, to 00dce6fa with the old servers killed, gave the same result in all but the last row, which was not repeated.

Not tried: the JavaScript client of aa481e6, and its reference gateway with real armed devices.

## On the final code

An independent check upgraded four real servers to 8d93ad75 by the changelog, under load, once from aa481e6 (stopped) and once from 47b4fe5 (killed), each with one server dead and removed first. Both were healthy within 7 s. All 3,028 sensors kept their fields, versions, readings and models, no `seq` fell, and kinds, keys, settings and gateways were the same. That still held after a new kind, two splits, a wiped server and a kill of all. No acknowledged write to about 550 other ids was lost, nor any of the old Java clients' 451 registrations. Each old backup restored into a new cluster with every sensor and model, and a revoked key stayed revoked. The only readings lacking there, 14 and 18, equal in number those that the backup itself lacked. In separate runs on one server, the chances of 30 fitted models moved by under 0.001 at the upgrade and under 0.005 after a restore, from either release, and the old gateway verified a device afterwards. A new gateway's sensors were unchecked about 7 s after its start in both runs; in a further run they were unchecked at 4 s and verified from 8 s on. Armed devices were not tried.
