# A split, a compaction or a restart turned doubt into certainty

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/split_turns_doubt_into_certainty.py`.

**How it showed.** With no new reading, a split took 100 gauges from unchecked at 0.61 to matches at 0.9998.

**Cause.** An outlook merges hypotheses that differ by less than a reading's noise. The noise was not stored, and a rebuilt district used a huge one, so the likeliest hypothesis got all of the weight. The hedge and the calibration were lost too.

**Fix.** Forecast state 6, written from cluster version 9 on, stores each outlook's terms and hedge, so a copy gives exactly the same uncalibrated chances. An older state uses the noise of the shard's usual sensor: over 300 random floods, no chance then moved by more than 0.009.
A replica also keeps its calibration when it rebuilds its state.

**Still open.** A restarted replica and a split's new shard start with no calibration. Each replica learns that from its own searches, so it is in no snapshot.

**Test.** `PushingFleetsTest.aCopyGivesTheSameChancesAtAnyMomentOfAFlood`, and the cases after it.
