# An armed sensor kept its label for four times `max_age_s`

**How it showed.** A gauge that restarted and flooded stayed rejected at 0.0001 for an hour, where its kind allows 900 s.

**Cause.** Silence stretched the limit fourfold, though a lost arm is silent too.

**Fix.** The stretch is gone. Silence still sharpens the probability, and only a reading or a report renews the evidence.

**Test.** `LostArmTest` fails without the fix. Two cases of `ArmsTest` and two of `ArmedOddsTest` asserted the stretch, and now assert the plain limit.

**Cost.** Contacts a sensor-hour, in one replay of `day-armed` cut to 10,000 sensors and ten hours, with quick training. The second row includes the earlier renewals of
[late-jumps-retry](late-jumps-retry.md). Missed matches and false claims were within 0.07 points of what they were.

| | Bays | Docks | Air | Rivers | City |
|---|--:|--:|--:|--:|--:|
| Before | 0.49 | 1.51 | 1.39 | 1.20 | 0.76 |
| After | 0.64 | 2.10 | 2.78 | 4.62 | 1.29 |

At full size two new seeds made 1.27 and 1.28, where the release had 0.69 to 0.75 on five others, and rivers went from 1.23 to 4.63. Both pass every gate, and miss the armed day's target of 1.0.
In both, the longest that a jump was claimed wrongly was within its kind's `max_age_s`.
