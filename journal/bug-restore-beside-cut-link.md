# A restore fails beside one cut link (open)

**How it showed.** A tester found it on three real servers, in an attempt to break [restore-waits-for-dead-server](bug-restore-waits-for-dead-server.md). With `dead_after_s=600`, only the link between the map's leader and one other server was cut.
A restore through the map's leader failed after 36 s, in 2 runs of 2, and answers stayed incomplete. None was wrong, and nothing was lost.

**Cause** (read from the code). The other server goes on leading its shards until it counts as dead, since the third hears it. A restore must reach every shard's leader, and no server passes a command on for another.

**What was tried.** Nothing: it was found too late to change how commands reach a leader. Run the restore again once the link is mended, or `restore --abandon`.

**Test.** `RestoreTest.shouldBeginOnAServerThatIsCutOffFromOneShardsLeader`, expected to fail.
