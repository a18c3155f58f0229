# A watch lacked a saved reading for up to ten seconds, and said that it was complete

**How it showed.** An independent check read the code, and then reproduced it in the simulation, on servers whose tasks lag by up to 20 ms.
Two seconds after a push was acknowledged, a complete watch still showed its sensors as unchecked, with no reading.

**Cause.** When a leader is slow, a search proves itself by a quorum, and hides the readings that are still being saved. The replica could apply that entry between the proof and the search.
The watch's bookmark then lay after the entry, so the sensor never counted as written. It stayed hidden until the next whole search.

**Fix.** A part with a reading in doubt names no entry, so the next search fetches the whole scope.

**Why the burn missed it.** `WatchCheck.mayLackReading` excuses a row with no reading after any fault, and leaders are slow only in faults.

**Test.** `WatchTest.aReadingThatASlowLeaderLeftInDoubtFollowsAsSoonAsItIsSaved` fails without the fix.

**Cost.** One more whole search for a group, after each that had a reading in doubt.
