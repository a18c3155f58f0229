# Servers whose clocks are far behind talk another out of its suspend

**Open.**

**How it showed.** In burn seed 10001135 one of two servers was suspended for 8.6 s, while the other started nine days behind. Ages were then 8 s too young, so a label can outlast `max_age_s` by the length of the suspend.
By the code that lasts 15 minutes. Seed 12000032 of a plan dense in clock faults showed it for 82 s, with two of three servers started wrong.

**Cause.** In `ServerClock.judge` another server votes against a suspend if its time is nearer to the steady time than to the wall clock's, however far it is from both. It takes half or more of the servers to be wrong.

**What was tried.** No fix: it was traced too late to be burnt. A vote against should probably count only within 2 s of the steady time. That would make one of two servers follow its wall clock after a suspend with a jump ahead, which it now gets right.

**Test.** `SuspendWithWrongClockTest.shouldCountASuspendThoughTheOnlyOtherServerIsDaysBehind`, marked as expected to fail.
