# Renewing just in time

## The problem

River gauges cost 4.80 contacts an hour, and their best baseline 4.74. Four of those are renewals, which came 80 s before the limit of 900 s.
That lead let the budget allow a fourth try within a minute past the limit, which is the rule for a lone change.

## The choice

The lead is now 30 s. It leaves two tries before the limit and a third soon after. The fourth comes about 100 s late.
So the rule is broken only if three contacts in a row are lost, and the sensor also changed in the first 40 s after its last reading. At a loss of 3% that is about one lone change in a million.

A renewal used to have 80 s in which to grow dearer than a busy gateway's surcharge. It now starts at 1.6 prices, so it is worth as much at the limit as it was.

We did not let the lead follow the measured loss. Even at 20%, one renewal in 125 would leave its sensor unchecked for 100 s in place of 50.

## What it gains

These are days in [the rig](../lab/planner/README.md), on German gauges. It counts more verified reads than a whole city does, so compare only within the table.

| Seeds 21 and 22 | Contacts | Worst hour, over its allowance |
|---|--:|--:|
| 80 s | 5.48, 5.43 | 0.79, 1.02 |
| 30 s, with the [quicker controller](gates-in-any-city.md) | 5.26, 5.21 | 1.12, 1.06 |
| The same, with a payment of at least 4 | 5.39, 5.41 | 0.68, 0.85 |

So it saves 0.22, and **taken alone it thins the margin of the worst hours.** Most of the saving on these rivers is therefore spent on reads that forecasts choose.

In `day-independent`, on two seeds that nothing was tuned on, the slowest of 300 gauges that jumped was claimed rightly after 867 s, where 960 s are allowed.

## The target is still missed

On the benchmark's calm rivers, the least payment spends the whole saving. In the rig, seeds 7101 and 7102 took 4.75 and 4.73 before both changes, and 4.77 and 4.75 after. A whole replay took 4.83 and 4.82, and the best baseline takes 4.74.
What it buys there is a third fewer errors, which no gate needs. The held-out German gauges have room too, with a worst hour of 0.84. So a least payment of about 2.5 may meet both, [and it did](a-price-that-stuck.md#rivers-a-least-payment-of-25).
