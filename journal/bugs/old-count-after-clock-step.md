# A count could be minutes old after a clock was set back

**How it showed.** Found by reading the code. In the simulation a server's time went back by a minute, and a count with no area that was asked a minute after the last one lacked a sensor that had been registered in between (P15, P66).

**Cause.** Such counts share their work for under a second, and its age went by the wall clock alone, so that a suspend would count. When that clock showed the same time again, the old work looked new.
It took no such count in between, and one within 0.4 s of that moment.

**Fix.** The age is the greater of the two clocks'.

**Test.** `CountAfterClockStepTest` failed without the fix.

**Checked.** An independent check set a real server's wall clock back by 3 s, registered a sensor, and counted again 3.1 s after the count before. All 4 such counts had the sensor, as did one after a step ahead and one with no step. The script was not run without the fix.

**Cost.** None.
