# An independent check of quorum reads, tiles and sketches

Reads without a leader, tiles and forecast sketches each replaced code on the path of every search. A model that wrote none of
them read the code and then looked for wrong answers. It found three bugs, all now fixed. The random runs below were
throwaway programs; only the tests named here were kept.

## What it found

| Bug | How it showed | Fix and test |
|---|---|---|
| Counts and `top` went by a doubted sensor's old reading. | A push took a dock from 0 to 20 bikes and was acknowledged, and the leader was cut off. A follower's complete count rejected the dock, and its complete `top` was empty. | The doubt had been applied to finished rows. It is now a verdict, which every mode goes by. `DoubtedReadingsTest` |
| A healthy but distant leader counted as late. | The limit was a fixed 5 ms. With 40 docks pushed each second and no faults, 0.6% of listings hid readings at a round trip of 8 ms, and 3% at 30 ms. None did at 4 ms. At 30 ms, 14 of 60 counts that began after a push was acknowledged had the old labels. | Reads wait by the leader's measured round. `DoubtedReadingsTest` |
| A sketch outlived a change of capacity. | A full dock grew from 10 places to 40. Its chance of 11 bikes stayed at 0.0001 for four minutes, and then became 0.45. | The change drops the sensor's sketches. `CapacityTest` |

A doubted sensor keeps the probability from its earlier reading. Giving it none would push a likely match out of `top` in favour
of a farther one whenever a reading of it is being saved. The price is that a sensor which has just become a match is in `top`
only if matches are too few, until the entry is applied.

## What held

| Target | Method | Result |
|---|---|---|
| Quorum reads, simulated | 56 seeds of about 4,100 searches, with three, four and five voters. Servers were isolated, paused, suspended and crashed, and single links were cut. In 16 seeds a disk was wiped or put back to an old copy. Pushes, probes, moves and removals ran throughout, and silent voters were dropped and added again. | No `seq` went back. No complete listing lacked a sensor, repeated one or had a removed one. No verified reading outlasted 5 s. About 1,400 paged listings were whole. With one server failing at a time, the others gave no incomplete answer. |
| A forced recovery | Four voters were cut two from two, and one pair was forced. Six seeds. | The other pair never gave a complete answer without a later registration, before or after the cut healed. |
| Quorum reads, on real processes | Four servers and a gateway for 150 s, with 29 pauses or kills, before the fixes | All 14,179 answers were complete and whole. No `seq` went back, and no verified row outlasted its sensor's last contact by 5 s. |
| Tiles | Three real servers, 248 sensors, and 400 random steps: pushes, renames, attributes, pauses, service, capacities, kinds, fault codes, moves, removals and one restore. Ids had up to 128 quotes, backslashes or bytes of emoji. Places included the poles. | 3,610 rows agreed with the sensor's own record and estimate. JSON and GeoJSON agreed for random `fields` and page sizes. |
| Slow readers | A heap of 256 MB, 40,000 long ids, and 400 clients that read nothing, in all four formats, while pushes kept replacing tiles | The live heap was 114 MB, and 89 MB once they left. 120 got a 429. Every push and small search succeeded. |
| Sketches | Ten made-up kinds, 2.4 million look-ups at the ends of the range, at the last value and in the tails, each beside the full forecast | No exception and no missing chance. For the present, counts were within 0.023. |

One alarm was the check's own mistake. It saw verified rows outlast 5 s in searches that were under way when their server was
suspended, because it had left out the last step that a server takes, `demoteExpired`. With that step the same seeds pass.

## Left open

The first two have since been [explained and fixed](bounded-chances.md).

- For continuous kinds, a sketch of the present was up to 0.12 from the full forecast, mostly within seconds of a reading. A humidity of
  99.7 had a chance of 0.33 of being at its maximum of 100, against 0.21 in full. A sensor that moves by a thousandth was once 0.27 off. That did not
  recur when a second forecaster made the full forecasts and few edges were asked, so its cause is not known.
- A young model is not smooth in the lead. After 100 readings of 40 random walks, all five minutes apart, one chance ran
  0.30, 0.89, 0.57 and 0.32 at leads of 32, 36, 40 and 44 minutes. A sketch runs straight through that, and gave 0.31 throughout. The likely
  cause is that such readings train only one age of the curve.
- Not tried: reports, model uploads and kind changes among unapplied entries; model uploads against tiles; the contents of `packed` and
  `binary` answers; and hedging in the clients.
