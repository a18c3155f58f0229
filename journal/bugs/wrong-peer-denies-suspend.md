# Servers whose clocks were wrong talked another out of its suspend

**How it showed.** The burn, seed 10001135: one of two servers was suspended for 8.6 s, while the other started nine days behind. Ages were then 8 s too young, so a label could outlast `max_age_s` by the length of the suspend.
Seed 12000032 of a plan dense in clock faults showed it for 82 s, with two of three servers started wrong.

**Cause.** Another server voted against a suspend if its time was nearer to the steady time than to the wall clock's, however far it was from both. And servers went by the middle time, though nobody else kept it.

**Fix.** Only a time that matches within 2 s counts, for or against. Where no time has a majority, the latest stands. [The rules](../suspend.md#civil-time).

**Its twins,** found by reading the code, but for the second:

| What went wrong | Now |
|---|---|
| Wall clocks that were set ahead one by one, as NTP does after a freeze of all, were each denied for 15 minutes. | Servers also tell their wall clocks, and follow when most show one time. |
| Burn seed 10900026, which the burn had excused: jumps of 48 s and 53 s passed for a suspend. The third server never asked again, and two stayed ahead after they were set right. | Different jumps are denied. Every server asks all the time. |
| Servers whose steps back had hidden a suspend of all outvoted the one that had seen it. | They do not vote until their own time has stood. |
| A lone voter whose only other server had died as it joined read no sensor after a suspend, since nobody could end its doubt. | It decides alone. |

**What failed first.** With three clocks wrong at once, two servers were each unsure of their own time, and so nobody vouched for the right one once all were set (seed 14000137 of a plan dense in clock faults).
An unsure server's time now counts where it matches another's wall clock.

**Test.** `SuspendWithWrongClockTest`. Ten of its cases fail with the old `ServerClock` and `Agreement`, among them one for each row above. Another failed on the first form of the fix.

**Checked.** An independent check shifted the wall clocks of three real servers: 8 gains of all at once, as after a suspend, 2 of them while one was 65 s ahead, and 8 jumps or starts that made one clock wrong or right.
None of 319,313 ages was over 4 s too young, and none of 17,673 verified rows was stale. Two wrong clocks at once were not tried.

**Cost.** Each server asks four others every 2 s. With no majority, one clock that is ahead leads the rest; one of two servers does, also if it starts later. What is dated meanwhile [is dropped](ages-after-wrong-clocks.md) once that clock is set right.
