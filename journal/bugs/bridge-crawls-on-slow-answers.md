# The bridge crawled when answers were slow

**Found by** an independent check of the fixes to the connectors: `lab/bugs/connectors/bridge_crawls_on_slow_answers.py`. No release had it.

**How it showed.** With answers 2.2 s late on a wide link, it saved about 4,000 of 10,000 messages in 90 s.

**Cause.** [Sizing batches to the link](bridge-stuck-on-thin-uplink.md) took all of a request's time for transmission, so batches stayed at 100 readings.

**Fix.** A batch may take twice as long as the least batch did, or two seconds more, up to 24 s. So batches double with answers up to 12 s late.
Taking the delay off the measured time was rejected: on a thin link that leaves nothing, and the next batch would be the largest. A first fix allowed at most 7 s, and batches stayed at 100 beyond that.

**Test.** `PushQueueTest.batchesGrowWhereASmallOneIsNoQuicker`.
