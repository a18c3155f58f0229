# Two seeds that never joined kept the cluster down after every restart

**How it showed.** Found by an independent check, on real servers. Two servers joined with a shared list of seeds, two of which had never been started. After a restart of all three, no group had a leader, and `status` said to wait.
Nothing could remove the two names, and the next restart was the same.

**Cause.** The map's witnesses were all the names in a server's address book. That keeps every seed of an empty folder, and every process that ever called, until the map removes it.

**Fix.** A silent name counts only if the newest copy of the map has it. That also heals existing folders. A twin: such seeds kept a cluster from being created.

**Test.** `UnusedSeedsTest`. All three cases fail with only the fix taken out.

**Checked.** An independent check joined two real servers with two seeds that never started, and restarted all three under writes: once by SIGTERM, and once by a kill with `map.held` deleted. The cluster was healthy within 12 s both times, and all 193 ids read back right.

**Cost.** The map's gate asks those names first, which takes up to 0.7 s.
