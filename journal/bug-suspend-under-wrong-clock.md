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

**Checked.** Nobody else has tried to break it yet.

**Cost.** After a step back of its wall clock, a leader dates no readings until one other server has answered it, as after a step ahead. A lone server has nobody to ask, and still misses such a suspend.
