# Recent copies of the map's folders passed the restart gate

**How it showed.** In the simulation, three servers were drained and stopped, and the folders of the map's three were copied. The drained ones came back and took the map over, within 10 s.
The first three then started on the copies, and elected a leader of the old map. The gate of aa481e6 asked every server, and so waits.

**Cause.** [The fix for absent servers](restart-waits-for-empty-servers.md) leaves idle servers out of the witnesses if the voters' folders are under 35 s old. It assumed that the map cannot move that fast.

**Fix.** Now it cannot. The map lists the servers that are idle, keeps each listed until it has been back for 45 s, and is never given to one that is listed. The gate leaves out only those that are idle and listed.
A map that lacks a copy lists no more, so that it is copied at once after a recovery.

| Option | Verdict |
|---|---|
| Ask every server again | Brings back the wait for two absent servers. |
| Let one such server take the map at once | With one other witness absent, a later membership could still hide. |
| Remember returns in the leader's memory | A restart forgets them. |
| **List them in the map** | Built |

**Test.** `IdleWitnessesTest.shouldNeverGoOnFromRecentCopiesBesideAMapThatHasMoved`; its two short cases fail with only the balancer's part taken out. The gate's part has no test of its own.
The case of copies that are minutes old now waits 50 s before it moves the map. An independent check found that as strict. Its assertions are the same, and without the wait it fails only on its premise, that the map has moved,
which the fix forbids so soon. The younger copies that it no longer makes are in the new cases of 10, 25 and 60 s.

The age was by the wall clock, which [has been fixed](stop-looks-short.md) since.

**Attempts to break it.** An independent check ran 30 seeds with servers idle by death or by a drain, some with a restart of a voter, and copies taken at random moments. The map never moved within 50 s of a copy,
and none served the old map.

**Cost.** A field in the map. A map that loses a copy, and has only a server that has just returned to put it on, waits up to 45 s; so may a drain.
