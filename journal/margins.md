# Which constraint sets the price

## The problem

`harborline-day` took about 3.2 contacts a sensor-hour, and the target is 3.0. Earlier searches had found the rule for a read's value flat, and the forecasts near their ceiling.

## How we measured

We drove the real planner and forecaster from the baselines' harness, one kind and one shard at a time, as in [other-cities.md](other-cities.md). A day took 1.5 to 6 CPU-minutes, a third of a replay's time, and its profile is flat.
On seed 12 this rig gave bays 2.83 and air 4.16, where the replay gave 2.85 and 4.05. Figures are from the rig unless a line says otherwise, one run each. *Use* is an error over what its gate allows.
Seeds 12, 31, 32, 33, 4101 and 25618 were used for tuning. The last two were picked because they had been the hardest for air's counts and for bays.

Near this point 1% fewer errors costs bays about 1.6% more contacts, and air about 2%.

## What we found

We printed every multiplier for every hour. **For bays and air, the day's constraint was not setting the price.** The payment for missed matches sat at its floor for most of the day.
The hour and the quiet places are each allowed two tolerances, but their margins assumed that the estimate is 11% to 20% off. At midday that made the bays' hourly aim 1.10 times the poller's errors, which is stricter than the day's aim.
So the price was set by boosts: air's hourly boost swung between 1 and 6, always after a lump had been found, and its boost for quiet places climbed to the ceiling of 10.

The estimates are in fact much nearer than that:

| Estimated over scored, for a day | Our errors | The poller's | Real use of the least-asked half, over the estimated use of quiet places |
|---|---|---|---|
| Bays, four seeds | 0.94 to 1.04 | 0.93 to 1.01 | 1.06 to 1.11 |
| Docks, three seeds | 0.93 to 0.96 | 0.96 to 0.99 | 1.06 to 1.12 |
| Air, four seeds | 0.98 to 1.08 | 0.92 to 0.99 | 0.96 to 1.00 |

## What each change gained

| Change | Before | After |
|---|---|---|
| Air: thinner margins for the hour and quiet places, with counts never weighing under their usual weight. Seed 12. | 4.16; day 0.81, worst hour 0.83, counts 0.74 | 3.61; 0.86, 0.86, 0.77. About 0.06 of the saving came from later renewals, which were not kept. |
| Bays: thinner margins everywhere, and lower floors. Seed 12. | 2.83; day 0.95, least-asked 0.87, worst hour 0.89 | 2.63; 0.99, 0.98, 0.94. **Too thin:** two other seeds used 1.00 and 1.01 of the least-asked half's allowance. |
| Bays: the payment for false claims is cut by the share of `top` queries | The account opened at night, and for eight hours paid more for a false claim than for a missed match, though only the second limit binds | About 1% at equal use, on top of the lower floor. It was inferred from two runs that also differed in their margins. |
| A day's multiplier settles in two hours, not one. Bays, seed 31. | 2.56 at 0.94 | 2.53 at 0.93. It also removes a special case. |
| Docks, with the bays' margin | 4.02 at 0.94 | 3.85 at **1.00**, since our estimate runs 6% low for them. With a margin of their own, 3.96 at 0.97. |

As kept, the margins lie between the old ones and the thinnest. The bays' use of the day's allowance varies between seeds by about 0.02, through the poller's luck and ours in the busiest places, and no estimate can see that.
An aim near 0.955 leaves two such deviations. Air is held by the error of city-wide listings, which its estimate understates by 30%: on seed 4101, 3.43 contacts used 1.01 of that allowance, and 3.55 used 0.92.

**Most of this saving is a thinner margin,** and the benchmark counts that as no gain of the planner's. What is more than that is the steadier price, and paying for a false claim once.

## What did not pay

These ran at a fixed price, over four afternoon hours. A gain is in contacts plus priced errors, as a share of the contacts. The errors are those that the forecasts state, which have far less luck in them than the scored ones.
Two like runs still differ by up to 0.8%.

| Idea | Bays | Docks | Verdict |
|---|--:|--:|---|
| The exact curvature of the risk | 0.8% | -0.6% | No. Air made 10% fewer contacts for about as many more errors. |
| Damping high risks | 0.5% | 0.5% | No |
| Future demand weighted 1 or 0.55, not 0.7 | -0.4%, -1.6% | | No |
| A memory of 20 minutes | 0.5% | | No |
| Fewer speculative reads in a wave, or shorter waves | 0% to -1.9% | | No |
| A lost read is retried after 10 minutes | 1.1%, and nothing beside other changes | | No: outages would be found later |
| Counting every query at a busy place | 0.6% | | No |
| Reading ahead less where most demand can wait | About 1% | 0.9% | **Kept at first, then taken out.** With thin demand it left 4.2% of bays unchecked, against 2.6%, for as many contacts. |
| Cells of 70 m for quiet places | 1.3% | | No: a whole day showed nothing |
| Letting calibration lower rare risks | | | No. Air made 2% fewer contacts, but `tails` went from 0.67 to 0.98, and a flood already has 1.15 of the 1.5 allowed. |
| Renewals 30 s early, not 80 | | | No. Rivers went from 4.81 to 4.54, but after three lost packets the fourth try would come over a minute late. |

## The headroom that is left

| Oracle | Gain for bays |
|---|--:|
| It knows which queries the lab calls least asked | 1.4% |
| A bucket of 3 that refills every 122 s, which only an exact log of contacts could make legal | 3.1%, in two runs |
| A legal bucket of 2, which refills every 126 s | 0.2% |

[ledger.md](ledger.md) had put the second under 1%, inside the luck of scored errors. It is about 0.06 for the city, and the largest gain that we know of. It changes replicated state that a promise rests on, so we did not build it.
One price for all of a kind's shards would gain under 1% here: the rig's one shard and the replay's two cost nearly the same.

## Other cities

- **The flood's unchecked air is not the quota's doing.** On seed 12 no app was ever over its quota, and 4.9% of monitors were unchecked. In its first five hours, four fifths of those had under two reads left in their bucket:
  they are read as often as the law allows, and fall into doubt between reads. Reading them just before they turn unchecked cost 9% more contacts, and left 5.2% against 5.1%. The default quota stays.
- **River hours with almost no matches still fail,** at any price. With payments of at least 600, not 90, `day-neighbours` (seed 32) and `day-flood` (seed 12) still failed hours, though the German gauges then passed.
  The worst hour, and the least-asked half, failed through one `top` answer for verified matches, in which two late replies gave way to farther gauges. Giving way only on a radio that is measured to be slow should mend that one.
- **`day-neighbours`, seed 33,** still fails `quality` for bays (1.05), through [the outage of its busiest place](controller.md#a-failure-that-no-estimate-could-see).
- **Thin demand:** docks went from 3.96 to 3.65, and bays stayed near 2.47. With the payment for false claims cut by 75%, a night hour of bays used 1.03, against 0.80. The cut is now at most 60%, and we did not run that again.
- **Cold stores** fail `slices` as before, and by more: the worst hour used 1.07, against 1.00.

## What earns its place

Each part was switched off by itself. [other-cities.md](other-cities.md#what-earns-its-place) has five more. **Nothing was deleted,** since each gains over 1% somewhere or holds a gate.

| Without | Result |
|---|---|
| The calibrator | Air fails `tails` (1.86, against 0.67), and claims 11% more falsely |
| The surcharge on a sensor's last reads | Bays lose 3.4%. Docks and air lose nothing. |
| A least risk for silent sensors | No change on `harborline-day`, and we had meant to delete it. On `day-neighbours` air's retries then rose from 0.53 to 0.77, in two runs. We did not find why. |
| Scouts for the end of an outage | No change on `harborline-day`. They are for [sensors that return together](storm-budget.md). |
| Reading ahead at busy places; the limit on answers that rest on one reading, with sentinels | Bays lose about 1.2% each time |
| The boost for quiet places | The least-asked bays miss 20% more, which would fail `slices` |

The patrol, the alerts and the guard act only in storms, and were not tried. Nor were the network's inputs, which stored models need.

## The unseen seeds

These are full replays of the kept planner, a kind at a time, each run once. They came before the last changes for storms. Every kind passed its gates, against one poller.

| Scenario and seed | Bays | Docks | Air | Rivers | City |
|---|--:|--:|--:|--:|--:|
| `harborline-day`, 7001 | 2.61 | 3.86 | 3.94 | 4.73 | 3.04 |
| 7002 | 2.69 | 3.84 | 3.90 | 4.82 | 3.09 |
| 7003 | 2.86 | 4.00 | 4.24 | 4.78 | 3.28 |
| `day-neighbours`, 7001 | 2.68 | 4.14 | 2.99 | 4.75 | 2.98 |
| `day-independent`, 7001 | | 4.05 | 4.07 | 5.08 | |

**The target is missed, and air's saving did not show.** The rig had given 3.55 to 3.78 on the tuning seeds, and the old planner's replays 3.99 and 4.05 on two of those. We did not run the old planner, or the rig, on these seeds.
So we cannot say whether they are dearer, or whether the cause is something that the rig lacked: the new cache of chances, the new onset, or the servers' sharing of counts, whose least weight is now four times what it was. Replaying air on seed 12 would tell.
