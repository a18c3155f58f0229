# A server whose disk hung answered no write, and stayed ready

**How it showed.** An independent check of replication found it (`lab/bugs/replication/hung_disk_swallows_writes.py`). Writes, look-ups and `status` got no reply in 60 s, while `/readyz` passed.

**Cause.** Small periodic saves each blocked one of the `background` threads, on which requests begin too. The audit queued another flush every 5 s. The simulation missed it, since its disks block no thread.

**Fix.** Work on files runs on `Host.fileWork`, the audit has one flush under way at most, and `/readyz` looks at the disk. See [the design](../one-bad-disk.md).

Reading for the same mistake found four more places. They are changed too, but have no test of their own:

- The `server` file was written under the lock that the network's threads take to note an address.
- Other files could block every `sync` thread, so that the log's write never began, and never counted as hung. The log now has threads of its own.
- Removing a server waited without a deadline for the local copy of the metadata to be saved.
- Requests for chunks of snapshots could queue without a bound.

**Test.** `BadDiskTest`, and `StoppedDiskTest.eachServerKnowsWhetherItsDiskIsTheOnlyFullOne`.

**A search with no reply, traced.** On crowded cores the script once reported no reply to its search, in one run of four. It prints "NO REPLY in 60 s" for any failure of the connection, so that need not have been a hang.
We repeated it with the error shown, and then stopped the server for 0.3 s at a time while it answered that listing. Of 131 searches, 5 were reset within 2.1 s, and none hung.

The listing has verified rows, and the script's app keeps some of them about to expire. If the server loses its CPU after it has made the last piece and before the socket has taken all of it, a row runs out, and [the guard of promise 1](steady-reader-is-reset.md) resets the connection.
We did not log that cause for each reset, and the original run left no record, so this is the likely cause and not a proved one. The hung disk has no part in it. Our clients repeat such a search elsewhere. We changed nothing, since the label cannot be taken back once a part of the piece has left.
