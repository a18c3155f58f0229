# A minority of wrong clocks won

**How it showed.** An independent check of replication found it on real servers, with `adb4a9b2:lab/bugs/replication/minority_of_clocks_wins.py`.
Three of seven servers were 120 s behind. Some servers kept that time for good, refused true pushes and gave ages that were too young.

**Cause.** A server asked four others, and kept to them. Three wrong clocks were a majority of those five in a cluster of any size.

**Fix.** If any of the four differs from the server's own time, it asks every server and goes by that answer. It draws four anew each minute, in case all of them share its own error.
Always asking all would cost a thousand servers half a million calls a second. Now only a server that meets a wrong clock, or has one, pays a call to each other server in that round.

**Test.** `ClocksPutRightTest.shouldGoByTheTimeOfMostServersThoughThreeShareAWrongOne` failed on both of its seeds before.
