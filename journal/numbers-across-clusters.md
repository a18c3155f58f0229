# Keeping `seq` and `version` rising from one cluster to the next

**Problem.** A client compares a sensor's `seq` across restores, and sends its `version` back as an ETag. On real servers, [`seq` fell by 600 million](bugs/seq-falls-after-second-restore.md), and [versions began again at 1](bugs/restore-resets-versions.md).

**Why a clock cannot be avoided.** Restore one backup into cluster B, lose B, and restore it into C. C has exactly the inputs that B had, apart from the time. So without the time it would choose B's numbers again.
The clock was not the fault. The fault was that B's numbers could run ahead of it.

## `seq`

| Option | Result |
|---|---|
| Keep the leap of 2^24, and wait until the clock has passed it | Safe, but each resumed gateway takes 16.8 s: nearly two hours for 400. Not built. |
| Do not leap when a gateway is resumed | Shards and tombstones tell by the floor whether a budget has been spent since, and each shard moves every sensor by 2^20 at a new floor. It needs new rules in the shard, so it would not help before an upgrade is finalized. Not built. |
| Keep a counter beside the backup file | Backups are copied and read-only. Not built. |
| **Leap by 2^20, and first wait until that much time has passed** | Chosen. It changes no format, and the wait is at most 1.05 s. Requests that wait side by side share one leap. |

The long leap of 2^24 stays for the case that it was made for: numbers that are over 4 s ahead of the clock, which shows that some clock was wrong.

**Limit.** A backup's numbers may be ahead of the true time, from a wrong clock or from the old fault. One restore of it is safe. A second, into yet another cluster, is safe only once the clock has passed the first one's numbers.

## `version`

| Option | Result |
|---|---|
| Restore each sensor's version from the backup | The next change gets a version that the lost cluster gave to other content. |
| Start every cluster's versions at the time of its creation | Safe, but every user sees 16 digits where the manual shows 1. |
| Begin a new epoch, as a recovery does | That also ends cursors and tickets, and has the shares of devices counted again. |
| **A floor of its own for restores** | Chosen. It is above the backup's highest version and no less than the time. A later recovery begins above it. |

Sensors that were registered in the new cluster before the restore have counted from 1 too, so the restore saves each again (`VersionLeap`). A cluster's own backup changes no version.

A shard used to know a new sensor by its version of 1, and noted every other arrival for 10 s for the sake of queries. That would have noted a whole backup, so a row now says that it is new.

**Tests.** `SuccessiveClustersTest`. `EveryFieldTest` takes each stored field through a restart, a split, snapshots, moves, a removal, two kinds of restore and a recovery, and fails on a change that the path does not declare.
It cannot hold still the fields of a contact or an arm that is under way, and names those.
