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
