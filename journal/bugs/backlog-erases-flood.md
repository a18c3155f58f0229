# One sensor's late readings erased its district's flood

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/backlog_erases_flood.py`.

**How it showed.** In a flood, one gauge sent its stored readings of three hours. Its 108 neighbours that had yet to push went from 0.95 to rejected at 0.0001.

**Cause.** A district took each reading's date for the present. A move over ten minutes after that looked like a clock that had been set back, and was dropped. The same mistake dropped observed shifts, judged a move to be slight, merged hypotheses that differ only later, and faded the drift and the calibration.

**Fix.** A reading comes with the time when it was heard. It weighs the hypotheses as of its date, and they age by the district's newest evidence (`Neighbours.presentMillis`). A clock counts as set back only if that evidence is over ten minutes ahead of the time heard. This starts with cluster version 9.
We did not choose to ignore late readings: one prompt sensor would then blind a district whose other sensors all come by a slow feed.

**Test.** `PushingFleetsTest.lateReadingsEraseNoFlood`. Of 300 random fleets, a backlog got over 5% more gauges rejected in 239 before, and in none now.
