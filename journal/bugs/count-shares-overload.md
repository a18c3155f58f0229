# A count shared another app's overload

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/count_shares_other_apps_overload.py`.

**How it showed.** Up to 41% of a quiet app's city-wide counts got a 429, while a greedy app asked for the same count.

**Cause.** Counts were shared by their query alone. The work waited in the line of whichever app came first.

**Fix.** Each app shares only its own counts and totals.

**Test.** `SearchMemoryTest.aCountDoesNotWaitInAnotherAppsLine`.

**Cost.** A count that n apps keep asking for is worked out n times, each at most 2.5 times a second.
