# The bridge crawled when answers were slow

**Found by** an independent check of the fixes to the connectors: `lab/bugs/connectors/bridge_crawls_on_slow_answers.py`. No release had it.

**How it showed.** With answers 2.2 s late on a wide link, it saved about 4,000 of 10,000 messages in 90 s.

**Cause.** [Sizing batches to the link](bridge-stuck-on-thin-uplink.md) took all of a request's time for transmission, so batches stayed at 100 readings.

**Fix.** A batch may take two seconds more than the least batch did, whose time counts up to 5 s. At 2.2 s, each batch is 1.9 times the last.
Taking the delay off the measured time was rejected: on a thin link that leaves nothing, and the next batch would be the largest. With answers 7 s late, batches still stay at 100.

**Test.** `PushQueueTest.batchesGrowWhereASmallOneIsNoQuicker`.
