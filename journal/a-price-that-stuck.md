# A price that stuck

## The problem

The first whole days on [the quicker controller](gates-in-any-city.md) read the rivers of `day-flood` 11.75 times an hour, and those of `day-neighbours` 10.39 times. They had taken 6.27 and 8.36.
The rig showed nothing of it, even on the same city (6.96). A replay of the flood's gauges alone then took **27.3 contacts an hour** in two hours in which no gauge matched any query. Version 0.4.0 took 5.2.

**Our first guess** was that the quicker controller had chased the flood itself. But the reads began before the flood. Printing the multipliers, and one in 3,000 of the reads that queries wanted, showed three causes.

1. **The price ran away in the first five minutes.** With no matches, the aim allows 0.00003 errors an answer. Forecasts from hour-old history stated far more, and the payment and the hour's boost went to their ceilings. The price was 0.000015, where 0.02 is usual.
2. **At that price even a sure forecast was worth a read.** No forecast states less doubt than 0.0001. The books leave that doubt out, but the value of a read counted it. Nearly every read that we printed was of a gauge at exactly 0.0001.
3. **The reads froze the controller.** No multiplier moved while the pace held reads back, which these reads made it do for an hour. Then the app passed its 12 reads an hour and was rationed, and rationed answers steer nothing. That is why the day's figure is just under 12.

## The fix

- A read is valued only by the risk that the books count.
- After five minutes of holding, a multiplier may fall, though not rise. We did not allow it at once, since short holds are common and only their falls would count, which would thin the margin.
- An hour's boost fades after 15 minutes with no answers to steer by.

Together they took the two hours from 27.3 contacts to **5.0**. We did not measure them apart. The first removes the reads that we saw, and the others keep the next cause of a low price from lasting. `MultiplierTest` has those two.

**The runaway itself is not mended.** A young shard's first few seconds can still set a price that is many times too low, and it then lasts for about ten minutes. In a cold replay of 200,000 sensors, a mere change in the phase of the first step took air from 5.9 contacts to 2.0.
The cure is probably to hold the multipliers until a shard has seen a few minutes of answers.

## Why air rose by 8%

It is the quicker controller, and it is no fault. These are days of air in the rig, on seed 540216. *Use* is an error over its allowance.

| | Contacts | Use: missed, false | Worst hour |
|---|--:|--:|--:|
| A multiplier in debt moves three times as fast | 4.45 | 0.78, 0.75 | 0.74 |
| At the old speed | 4.24 | 0.78, 0.79 | 0.77 |

The estimate of air's false claims is over its aim for most of the day. The old controller carried that debt, up to a tenth of a day's tolerance, and the new one pays it.
We could have given continuous kinds the old speed, for 0.03 of the city's figure. That is only a thinner margin, and air's listings already fail in short runs, so we did not.

## Rivers: a least payment of 2.5

[The least payment of 4](renewing-in-time.md) had spent all that later renewals saved. These are days in the rig.

| Least payment | Calm rivers, seed 310001 | Their worst hour | Worst hour of German gauges: seeds 21, 22, and held-out 7101, 7102 |
|---|--:|--:|--:|
| 4 | 4.83 | 0.52 | 0.68, 0.85, and 0.58 to 0.84 over five seeds, from earlier runs |
| **2.5** | **4.71** | 0.62 | 0.72, 0.70, 0.88, 0.74 |

The best baseline takes 4.74. This does spend room that the calm rivers had, but the aim and its margin are the same.

## Air in the flood stays unchecked

In `day-flood`, 5.8% of the air monitors in answers are unchecked, where 5% are allowed. The multiplier for that is at its ceiling all day, so we raised the ceiling from 5 to 30.
Contacts went from 11.3 to 11.6, and the share did not move. Three quarters of the unchecked rows had a reading under two minutes old, and most of those monitors had no read left in their budget.
They are simply near the asked edge while the air changes. Only a dishonest probability would pass this gate.
