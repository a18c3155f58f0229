# After fast clocks were put right, a push that followed a read was dropped

**Found by** an independent check of requests' records, with `lab/bugs/writes/mended_clocks_drop_push_after_read.py`.

**How it showed.** Three clocks were set back by 4 s to the true time. A dock was verified, and then pushed 0. The push was acknowledged, and the dock stayed a match.

**Cause.** Servers keep their old time for 15 minutes, and date reads by it. They held it only to each other's, so the push seemed surely earlier.

**Fix.** While half of the wall clocks that a leader hears are 2 s or more behind its time, that time counts as a guess. A push that differs, and seems earlier by less than the gap, leaves its sensor unchecked.

**Cost.** For those 15 minutes, so does a delayed push that truly was earlier.

**Left.** A push that is saved while the read is still under way gives way to it.

**Test.** `PushesUnderSmallErrorsTest.shouldDoubtAReadAgainstAPushWhileServersKeepTheTimeThatTheirClocksHaveLeft`.
