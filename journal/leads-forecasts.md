# Leads on forecasts

Each lead came from reading the code or the journal, or was seen once. All runs here were of the forecaster alone or of a simulated cluster, unless a row says otherwise.

| Lead | What was run | Outcome |
|---|---|---|
| The silence of an armed sensor counts after its `url` has changed. | `ObserveTest.aChangedListKeepsAnArmUnlessItsSensorHasAnotherUrl`, with a real CoAP device | It held at the gateway, which drops the arm and says that it is deaf. |
| The silence of a device that has restarted counts. | `LostArmTest` | True, for a bounded time. A device that lost its arm and one that has not crossed both send nothing, so only a read tells them apart. [The risk is priced](armed-reads.md#lost-arms). Nothing new was tried. |
| A backup from just before a storm is trusted. | Two expected failures in `RestoreInAStormTest` | True by design: it is the same backup whether or not a storm follows. The only cure is [to distrust every restored sensor](bugs/restore-forgets-the-storm.md), which was not tried: the manual says that a spare answers from forecasts. With no search in between, matches are still rejected after 560 s, when a patrol should have found the storm. That is not traced. |
| A sensor that said "out of service", and then missed two reads, stays rejected. | `SilenceAfterOutOfServiceTest` | True until that word is `max_age_s` old, which is how long the manual says that it lasts. Such an answer itself counts as a miss, so to tell the two apart needs another stored count. [Open](bugs/out-of-service-then-silent.md). |
| After a step down, intervals miss steady readings. | 200 random pushing fleets, up to two periods after a fall of 2 m | 46% of the intervals missed the true level, but only 1 of 8,919 by more than three times the noise of a reading. None was rejected for it. A gauge that falls before its neighbours are read was not run. |
| One spike puts all neighbours in doubt, with a wild `expected`. | 200 random fleets that push together, with one reading of 400 m | No neighbour was a match or was rejected for its level, and 26 of 8,719 were unchecked. But 455 were expected over 1 m off. While no later reading refutes the spike it keeps a few percent, and `expected` was the mean. [Fixed](bugs/one-spike-moves-all.md). |
| A false storm outlasts its fault code if every faulty sensor has sent a true value since. | A new case of `FaultCodeStormTest` | It held. The true values leave the 22 neighbours unchecked, and none a match. |
| The cache errs by over 0.04 for a range with two ends. | The 26 seeds of `CachedChanceErrorTest`, with two ends around the last value | 70 of 227,240 did, by at most 0.046. The manual allows both ends' errors. |
| Air errs after an outage, and an hour ahead. | Nothing | Still open. The calibration for later times [was lost at every compaction](bugs/restart-forgets-calibration.md), but we did not measure whether that was a cause. |
| Storms whose readings jitter by a fifth are underestimated. | 600 such storms | Reproduced, and [fixed](bugs/young-shard-forgets-storm.md#closed-jitter-of-a-fifth). |
| A flood around the world takes several times the CPU of 0.3.0. | 20,000 gauges | Reproduced, and [mostly fixed](bugs/wide-flood-rejects-sparse-gauges.md). |
