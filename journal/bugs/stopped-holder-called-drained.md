# A server that stopped with the last copies of the feed was called `drained`

**Found by** an independent check of the feed. A lone server was moved to three new ones, and was killed after its replicas had left but before its files had. After 30 s `status` said `healthy` and `drained`, while readers got 22,648 of 300,000 lines. The manual then has the operator delete the folder, though a restart would have brought everything back.

**Cause.** The [earlier fix](drain-outruns-the-feed.md) had two counts, and both fall silent here. A server that is down sends no count of the files that it owes. The others stop counting a file as lacking once no running server has it, so that a file which is really lost holds up no drain.

**Fix.** A heartbeat also counts the files that its server wants and has found on no running server. While any does, every server that does not answer may have them. So it is `down` and not `drained`, the cluster is `degraded`, and `status` says to start it or remove it. If all servers answer, such a file is lost, and holds up nothing, as before.

Storing "drained" in the metadata would be more exact, but needs a new format and a rule for when it stops being true.

**Test.** `FeedFilesTest.serversThatStopWithTheLastCopiesAreNotDrained`

**Cost.** While the feed lists a file that was lost for another reason, a drained server that you stop shows as `down` until you remove it.

**Not covered.** Files that the new servers have no room for are not counted. A draining server that stops with those is called `drained`, and they expire by the limit of the disks.
