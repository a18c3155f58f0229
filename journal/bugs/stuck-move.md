# A move to a full disk was never planned again

**How it showed.** A new server's disk filled while a replica was copied to it. Its drain never ended, and when another of that group's servers died the group stayed at two copies.

**Cause.** The balancer gave up only newcomers that were down, and replaced a draining server only in a group at rest.

**Fix.** A wanted server that does not vote, and is draining or cannot store, loses its place to the voter that was to leave, or else to the best other server. Such a move no longer counts against the limit on transfers.

**Test.** `StuckMoveTest` failed 2 of 2 before.

**Checked.** An independent check ran 54 seeds with a full, failing or hung disk, followed within 20 s by a restart of that server, another or all. Nothing broke.

**Cost.** None. A server whose disk has room for the log but not for one more snapshot is tried again every 10 s or so.
