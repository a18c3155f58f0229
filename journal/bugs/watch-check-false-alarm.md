# The burn's check of watches raised a false alarm

**How it showed.** Seed 22640081 said 18 times that a watch lacked a reading. [We had blamed an incomplete answer](../burn-before-0.5.0.md#a-later-false-alarm). An independent audit traced all 18 rows to one search that took 5 s.

**Cause.** The check took a reading to be saved after the last search that did not show it, and used the time of that search's answer. The search may have looked as soon as it was asked.

**Fix.** That bound is now the time of asking. The excuses for recoveries and writes still go by the time of the answer, so they are no wider.

**Test.** `WatchCheckTest.takesNoBoundFromTheEndOfASlowSearch`, whose second case still catches a watch that lacks the reading. The seed is in `lab/failed-seeds.txt`.
