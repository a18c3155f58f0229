# Leads on forecasts

Each lead came from reading the code or the journal, or was seen once. All runs here were of the forecaster alone or of a simulated cluster, unless a row says otherwise.

| Lead | What was run | Outcome |
|---|---|---|
| The silence of an armed sensor counts after its `url` has changed. | `ObserveTest.aChangedListKeepsAnArmUnlessItsSensorHasAnotherUrl`, with a real CoAP device | It held at the gateway, which drops the arm and says that it is deaf. |
| The silence of a device that has restarted counts. | `LostArmTest` | True, for a bounded time. A device that lost its arm and one that has not crossed both send nothing, so only a read tells them apart. [The risk is priced](armed-reads.md#lost-arms). Nothing new was tried. |
| A backup from just before a storm is trusted. | `RestoreInAStormTest` | True. Matches were still rejected after 560 s, which is [fixed](bugs/restored-sensors-never-patrolled.md). Until the first read is allowed, no cure exists short of distrusting every backup. |
| A sensor that said "out of service", and then missed two reads, stays rejected. | `SilenceAfterOutOfServiceTest` | True, and [fixed](bugs/out-of-service-then-silent.md). |
| After a step down, intervals miss steady readings. | 200 random pushing fleets, up to two periods after a fall of 2 m | 46% of the intervals missed the true level, but only 1 of 8,919 by more than three times the noise of a reading. None was rejected for it. A gauge that falls before its neighbours are read was not run. |
| One spike puts all neighbours in doubt, with a wild `expected`. | 200 random fleets that push together, with one reading of 400 m | No neighbour was a match or was rejected for its level, and 26 of 8,719 were unchecked. But 455 were expected over 1 m off. While no later reading refutes the spike it keeps a few percent, and `expected` was the mean. [Fixed](bugs/one-spike-moves-all.md). |
| A false storm outlasts its fault code if every faulty sensor has sent a true value since. | A new case of `FaultCodeStormTest` | It held. The true values leave the 22 neighbours unchecked, and none a match. |
| The cache errs by over 0.04 for a range with two ends. | The 26 seeds of `CachedChanceErrorTest`, with two ends around the last value | 70 of 227,240 did, by at most 0.046. The manual allows both ends' errors. |
| Air errs after an outage, and an hour ahead. | Nothing new. We compared the recorded replays with the promise, which is that probabilities aim to hold within 3 points. | After an outage, [eleven seeds](storm-second-pass.md#air-after-an-outage) are off by 0.021 together. The 0.3 is one seed's shared drift, whose sign changes by seed, and no reading can show it while the gateways are down. An hour ahead the error is 0.029. So both keep the aim. The very sure forecasts an hour ahead still err 1.59 times as often as stated, where the lab allows a kind 1.5 over all its times. No cure was tried for that. |
| The box around a move's followers goes the wrong way round the Earth at the 180th meridian. | `FarCitiesTest.onAnyMeridian` | True, and [fixed](bugs/flood-across-the-date-line.md). |
| Two small values that differ pass for rounded copies. | `RoundedCopiesTest` | True, and [fixed](bugs/small-values-pass-for-copies.md). |
| Storms whose readings jitter by a fifth are underestimated. | 600 such storms | Reproduced, and [fixed](bugs/young-shard-forgets-storm.md#closed-jitter-of-a-fifth). |
| A flood around the world takes several times the CPU of 0.3.0. | 20,000 gauges | Reproduced, and [mostly fixed](bugs/wide-flood-rejects-sparse-gauges.md). |
