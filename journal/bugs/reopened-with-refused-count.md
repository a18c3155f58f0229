# A station that reopened with a refused count stayed out of service

**Found by** an independent check of the clients.

**How it showed.** Closed stations reopened with -1 bikes, or with a report of two years ago, and stayed rejected. One that reopened with no count was unchecked, but still had probability 0 and `out_of_service` true.

**Cause.** The reopening was in the count's line, and was refused with it. And a sensor whose "out of service" was in doubt got the same probability as a closed one.

**Fix.** A line whose value is impossible is still refused, but its reopening counts. The feed's gateway takes a report of a year ago for no usable count. A sensor whose closure a restatement has put in doubt has no probability.

**What failed first.** Giving none to every "out of service" without a date. `StoredOutOfServiceTest` showed that a fault of unknown age must keep its 0.

**What is left.** If such a refused line overtakes its closure, the station is rejected until the source's next line. To note the line's `as_of` would hide a delayed correction of the last value, and to put that value in doubt would break the rule that it goes on ageing after a refusal.
A second stored time would do both, but there was no time to try that. `aRefusedCountMayOvertakeTheClosureThatItEnds` is an expected failure.

**Cost.** None known.

**Test.** `RestatementOrdersTest.aRefusedCountEndsAClosureAndNothingElse`, and `lab/bugs/connectors/gbfs_reopened_with_refused_count.py`.
