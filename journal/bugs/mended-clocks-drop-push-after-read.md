# After fast clocks were put right, a push that followed a read was dropped

**Found by** an independent check of requests' records, with `adb4a9b2:lab/bugs/writes/mended_clocks_drop_push_after_read.py`.

**How it showed.** Three clocks were set back by 4 s to the true time. A dock was verified, and then pushed 0. The push was acknowledged, and the dock stayed a match.

**Cause.** Servers keep their old time for 15 minutes, and date reads by it. They held it only to each other's, so the push seemed surely earlier.

**Fix.** While half of the wall clocks that a leader hears are 2 s or more behind its time, that time counts as a guess. A push that differs, and seems earlier by less than the gap, leaves its sensor unchecked.

**Cost.** For those 15 minutes, so does a delayed push that truly was earlier.

**Its twin.** A push that was saved while the read was still under way gave way to it, since the answer seemed surely later. So did a push from just after a report or a stored sample, if it arrived first.
While the time is a guess, an answer or a report now disputes a push that differs and seems earlier by less than the gap. An answer to a probe that was sent after the push still replaces it.
All three cases of `PushesUnderSmallErrorsTest.shouldDoubtAReadAgainstAPushThatIsSavedDuringItAfterTheClocksAreMended` failed before.

**Test.** `PushesUnderSmallErrorsTest.shouldDoubtAReadAgainstAPushWhileServersKeepTheTimeThatTheirClocksHaveLeft`.
