# A server was `drained`, and a cluster `healthy`, before the feed's files had been copied

**Found by** reading, and staged in the simulation. Three servers were drained at once, and each was stopped as soon as `status` called it `drained`. The feed's readers got a `lost` gap. An independent check of the feed pointed out that replacing each disk in turn, once the cluster is `healthy`, does the same.

**Cause.** A snapshot lists the feed's files without bringing them, so that no move waits for the feed. No report said which files a server still lacked. The server that a replica had left also deleted its files after an hour, copied or not.

**Fix.** Each heartbeat counts the files that its server has yet to copy. While any does, `status` is `degraded` and no server is `drained`. A draining server also counts the files of which it may have the last copy, as when the new servers' disks are too small, and keeps them for as long as that holds.
A file that no running server has counts nowhere, or a drain would wait three days for it to expire.

| Other option | Why not |
|---|---|
| `status` asks each shard's members for its oldest file | It fetches up to 128 kB from each replica for each call, and is inexact beside a small disk. |
| A move waits for the files | A repair would take minutes where it takes seconds. |
| Only the count of lacking files | It is 0 on a server that has no room for them, and absent for one that does not answer. |

**Tests.** `FeedTest.soTheyDoIfEachIsStoppedOnceItIsDrained`, and in `FeedFilesTest` the cases of replaced disks, of last copies and of a file that no server has.

**Cost.** A drain or a new disk takes as long as the copy, at up to 32 MB a second for each server. A drain to disks that are too small does not end until the files expire or the operator makes room, and `status` says so.
