# A server whose wall clock was wrong did not count a suspend

**How it showed.** The checker's new rule on `age_s`, in burn seed 14. A server was suspended for 121 s, and its wall clock jumped by 172 s meanwhile. It then gave a reading of 400 s ago the age 279, so it
would label past `max_age_s` by the length of the suspend.

**Cause.** After a leap the server chose between two times, its wall clock's and its steady one, by which the others were nearer to. After a suspend under a wrong wall clock both are wrong. It kept the steady
one, and since that had not stepped, it never asked the others again. With a wall clock that was behind, it did not ask at all.

**Fix.** After any leap that leaves the two apart, in either direction, the server stays in doubt until another has answered. The same replies then start the agreement afresh, so it goes by the others' time
from the moment that the doubt ends.

**What failed first.** Starting afresh threw away what two servers had said earlier. A server that had started ahead, and whose clock was then set while only one other answered, went back to its own wrong time
(burn seeds 51 and 10500041). It now also steps back to its wall clock when the others are nearer to that.

**Test.** `SuspendWithWrongClockTest`: six cases failed before the fix, and a seventh guards that step.

**Checked.** An independent check made 10,000 searches of 20 docks, half of them armed, on three servers and four seeds, through about 160 suspends of 1 s to 4,000 s with a report in each, and restarts with wrong clocks.
No sure label was past `max_age_s`. Some ages were about 2.5 s too young, which was not traced.

A second ran 40 burn seeds dense in clock faults, and broke it in three. In two, as in the ordinary seed 10800118, a step back hid a suspend altogether, and the server answered by its old time for the moment
before others replied. During that doubt it now takes 30 days to have passed; that state failed the same assertion before, and nobody else has tried it. A step back that hides only part of a suspend looks like a shorter suspend, and is believed for that moment. In the third, two servers of three had started wrong, and all kept a time 82 s behind.
[That](wrong-peer-denies-suspend.md) and [the hidden suspends](ages-after-wrong-clocks.md) have since been fixed, and the 30 days are gone.

**Cost.** After a step back of its wall clock, a leader dates no readings until one other server has answered it, as after a step ahead. Meanwhile, about 200 ms, its sensors are unchecked and the times that it shows are 30 days ahead. A lone server has nobody to ask, and still misses such a suspend.
