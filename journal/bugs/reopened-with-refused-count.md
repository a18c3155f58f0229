# A station that reopened with a refused count stayed out of service

**Found by** an independent check of the clients.

**How it showed.** Closed stations reopened with -1 bikes, or with a report of two years ago, and stayed rejected. One that reopened with no count was unchecked, but still had probability 0 and `out_of_service` true.

**Cause.** The reopening was in the count's line, and was refused with it. And a sensor whose "out of service" was in doubt got the same probability as a closed one.

**Fix.** A line whose value is impossible is still refused, but its reopening counts. The feed's gateway takes a report of a year ago for no usable count. A sensor whose closure a restatement has put in doubt has no probability.

**What failed first.** Giving none to every "out of service" without a date. `StoredOutOfServiceTest` showed that a fault of unknown age must keep its 0.

**The rest, fixed later.** If such a refused line overtook its closure, the station was rejected until the source's next line. Noting the line's `as_of` seemed to need a second stored time, because the last value had to go on ageing after a refusal.
From cluster version 10 [a refusal puts that value in doubt](../unusable-readings.md), so one time is enough. `aRefusedCountMayOvertakeTheClosureThatItEnds` now passes.

**Test.** `RestatementOrdersTest.aRefusedCountEndsAClosure`, and `lab/bugs/connectors/gbfs_reopened_with_refused_count.py`.
