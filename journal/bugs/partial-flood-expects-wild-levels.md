# Gauges at 2 m were expected at 330 m

**Found by** an independent check of labels: `adb4a9b2:lab/bugs/labels/partial_flood_expects_wild_levels.py`.

**How it showed.** Thirty gauges pushed within a second of each other, and half had risen from 1 m to 2 m. After 95 s, about 17 were predicted to be over 3 m, in 13 of 30 fleets.

**Cause.** A turn is dated between the district's last two readings, and a slope 15 s before that. A dry gauge had pushed just before the first wet one, so one hypothesis was a slope that doubled the level in 15 s.
Readings of one moment fit that as well as a step, and now and then it crowded the step out. Nothing was read for five minutes, and the slope was carried on, on the logarithmic scale.

**Fix.** Until a slope's pace is three deviations from zero, forecasts carry it past the last reading for only twice as long as readings have watched it. What is learnt does not change.
That applies where readings keep to a period. Elsewhere we rely on sentinels to test a new slope, so a burst of reads that no read can follow is not covered.

| Of 8,919 gauges in 200 random partial floods | Expected over 1 m off | Predicted to be 1 m higher | Rejected for their true level |
|---|--:|--:|--:|
| Before | 208 | 76 | 163 |
| After | 3 | 0 | 0 |

**What failed first.** Applied to every district, this and [the doubt within a period](../unseen-turns.md#doubt-within-a-period) made real rises worse. Over the 12 towns of `RisingRiversTest` the mean error went from 0.031 to 0.045.
With 20 s of grace, and one punctual reading taken as the sign of a period, it was 0.038. Applied also to any slope that five readings had borne out at once, it went from 0.035 to 0.042 over 28 towns.

**Test.** `PushingFleetsTest.aFloodThatHalfShowAtOneMomentIsNotCarriedOnAsASteepRise`.
