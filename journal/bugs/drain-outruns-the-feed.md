# A server is `drained` before its files of the feed have been copied

**Open.** The feed's readers get a `lost` gap, so nothing is silent. The old cursor works again if an old server is started within the hour for which it keeps its files.

**Steps.** Three servers are drained at once for three new ones, and each is stopped as soon as `status` calls it `drained`. Their links take 1 MB a second, and the feed has about 12 MB.

**Cause.** A snapshot lists the feed's files without bringing them, so that no move waits for the feed. `status` calls a server drained once it has no replica, and no report says which files a server still lacks.

| Option | Why not |
|---|---|
| Each server's heartbeat counts the files that it lacks, and a server stays `draining` while any does | The one to build: the count exists already, as a metric. It needs a new field between servers, and the formats of 0.5.0 were frozen. |
| `status` asks each shard's members for its oldest file | It needs no new field, but fetches up to 128 kB from each replica for each call. It is also inexact, since a server with a small disk gives up old files on purpose. |
| A move waits for the files | A repair would take minutes where it takes seconds. |

**Test.** `FeedTest.soTheyDoIfEachIsStoppedOnceItIsDrained` is expected to fail.
