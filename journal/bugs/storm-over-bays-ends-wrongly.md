# A storm over bays ended wrongly

**Found** by running `StormTest` on other seeds. Bays failed in 18 of 40 towns.

| Cause | Fix |
|---|---|
| The end of a storm was told to other districts as a move of its own. Calm ones took it up, and half-covered ones overshot. | From cluster version 9 on it is told as an end, and each district gives back what it took. |
| The end's size was learnt apart from the storm's, so a remainder stayed. | The two share their doubt. |
| A move of two states counted as a whole disturbance, even if it had shrunk to 0.01. | It counts by its size. |

Now 12 of 60 towns fail. Most have a bias of 0.05 to 0.09: a few dozen readings leave the storm's size in doubt, and a move of two states has no edge within its district.

| Also tried | Of 60 towns, fail | Sentinel reads |
|---|--:|--:|
| Moves from 0.1 count, not from 0.2 | 10 | 466 |
| More sentinels | 11 | 1,085 |
| Both | 8 | 957 |
| A told size is doubted by 0.35, not 0.15 | 23 | 664 |

None gains more than chance, so none was kept.

**Cost.** Sentinel reads fell from 622 to 534 a town. The storm budget now holds back fewer reads in a storm that takes under 0.28 of the bays.
Six replays of 22 minutes, with a storm over all of 8,000 bays, took 8.08 contacts a sensor-hour where they took 7.76. Their calibration error fell from 0.018 to 0.014. Six storms over air gave the same figures as before.

**Air** exceeds its 800 sentinel reads in 3 of 20 towns, because a step is told to neighbours as a slope. If no slope is ever told, none of 20 does, and the mean falls from 517 to 392.
We did not keep that, since its effect on rising rivers was not measured. Doubling the first variety between followers left 2 of 20.

**Test.** `StormTest.theEndOfAStormOverBaysGivesBackWhatItTook`. Its two cases for every town are expected failures.

Counting a district's doubt at 0.4 keeps all of the test's towns of air under their limit. [It was not kept](../storms-in-proportion.md#what-failed), since a storm where nobody asks was then found too late.

[Better chosen sentinels](../following-a-front.md#what-failed) did not mend it either. That entry also shows how near the bias is to the limit of what the readings can tell.
