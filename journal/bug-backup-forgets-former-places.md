# A backup does not hold where a sensor was before

**Open.**

**How it showed.** A tester, on real servers, moved 33 docks in several ways and restored a backup into a new cluster. 24 stayed unchecked, and 9 matched on their stored sample from before.
Those had either been removed when the backup was taken, and were registered elsewhere after the restore, or had moved 8.9 m before it and 8.9 m after it.

**Cause.** A backup has [the time of a move](bug-stored-sample-follows-move.md), but not the place where small moves began, and nothing of removed ids. To the new cluster such an id is a new sensor.

**What was tried.** No fix was, for lack of time. The first needs one more field in the backup, and the second a new kind of line.
To take no sample from before a sensor's registration would close the second, but would leave every new sensor unchecked until its next sample.

**Test.** `ForgottenMoveTest.shouldAddUpSmallMovesAcrossARestore` and `shouldTakeNoSampleFromBeforeARemovalAfterARestore` are expected to fail.
