# A step back of 25 ms made a server take a wrong time

**How it showed.** An independent check read it from the code, and the simulation showed it. Of three servers, one's clock was an hour ahead and one had died. Both that were left went by the right time, which the three had agreed.
A step back of 25 ms on either made it go by the wrong one, an hour ahead.

**Cause.** Every step back may hide a suspend, so the server gave up the agreed time and asked again. With no majority left, the latest time stood.

**Fix.** A step of under 2 s leaves the agreed time standing, as no step would. It still ends every verification and lease. A majority for another time still overrules it.

**Test.** Both cases of `SuspendWithWrongClockTest.shouldKeepItThereThroughASmallStepBack` fail without the fix.

**Checked.** An independent check ran three real servers, one an hour ahead, and killed a right one. After each of six steps of 25 ms to 1.5 s on the two that were left, five of them back, both dated a new reading rightly and kept an older one's age.

**Cost.** While no majority answers, a suspend that a step back hides to within 2 s now counts as one that the wall clock did not show. The guarantees assume that it shows.
