# The gates in any city

## The problem

Three of the four other cities failed `slices`, mostly for the least-asked bays. So did the storm, the herd, the lost server, and then [one seed of the headline](young-cluster.md). German rivers and small towns of docks failed too.

**We expected that the margin was too thin for the doubt of the estimate.** Printing each multiplier for each hour, beside the controller's own estimate, showed something else.

| Where | What the controller knew | What it did |
|---|---|---|
| A town of 1,000 docks | Its false claims were over their allowance in most hours | It raised their payment from 2 to 4.3, and took eight hours over that |
| Bays, 25 minutes after an hour's warm-up | Nothing yet: the boost for quiet places starts at 1 | The least-asked half used up to 1.22 of its allowance |
| German rivers | Most hours used a third of their allowance, and a few nearly all of it | The payment sank to its floor, and the hour's boost came after each lump |

Errors fall with about the fourth root of a payment. So a multiplier that settles in two hours closes its gap in eight, and the margin that it aimed at was never reached.

## What each change gains

These are runs of [the rig](../lab/planner/README.md). *Use* is an error over its allowance. One run's use moves by 0.02 to 0.05 with any change of the draws.

**A day's multiplier moves three times as fast while it is behind its aim.** It still falls slowly, so a calm night does not leave the morning unready.

| Six towns of docks, eight hours | Contacts | False claims: mean use, worst | Towns that fail a gate |
|---|--:|--:|--:|
| Before | 1.378 | 0.96, 1.07 | 2, and one at 1.00 |
| As fast as the shard is young, while behind | 1.404 | 0.91, 0.99 | 1 |
| **40 minutes while behind** | 1.390 | 0.90, 0.99 | 0 |
| 20 minutes while behind | 1.396 | 0.89, 0.94 | 0 |

By itself it took air's error of listings from 0.94 to 0.85 for 1% more contacts, on seed 31 of `harborline-day`.

**The quiet places of two states count twice from the start.** They always need about that much, and a boost takes hours to find it.

| Bays of `day-neighbours`, seed 31 | Contacts | The day's use | Least-asked: missed, false |
|---|--:|--:|--:|
| Before | 2.728 | 0.95 | 0.97, 0.86 |
| The quicker controller | 2.761 | 0.97 | 0.92, 0.79 |
| **And quiet places count twice** | 2.748 | 0.97 | 0.92, 0.82 |
| And quiet places may not spend what the night left over | 2.826 | 0.95 | 0.88, 0.79 |

Over a day the second change adds nothing to the first. It is for the first hours. By itself, on 0.4.0, it had taken the least-asked use from 0.94 to 0.86 on three seeds.
In four runs of 25 minutes, the last row took that slice's false claims from a mean use of 1.09 to 0.91, for 6% more contacts. We did not keep it, since it costs the whole day 3%. It is the next step if this slice fails again.

**A continuous value with a short `max_age_s` has a higher least payment.** [On German rivers](renewing-in-time.md) a floor of 4, in place of 0.9, took the worst hour of three days from a mean of 1.04 to 0.84, for 0.17 contacts.
A floor of 2 for air cost 0.19, and air's hours did not need it. So the floor falls with the square of the age limit, and is 1 for air.
We first hoped to derive it from the measured variance of the errors, but that was about the same for air as for rivers.

## Runs that nothing was tuned on

Each was run once, with all of the changes and [later renewals](renewing-in-time.md).

| In the rig | Contacts | The day's use | Worst hour | Least-asked: missed, false |
|---|--:|--:|--:|--:|
| Bays of `day-flood`, seed 7101 | 2.98 | 0.97 | 0.98 | 0.89, 0.76 |
| Bays of `day-neighbours`, held-out sources, seed 7102 | 3.00 | 0.97 | 0.95 | 0.88, 0.75 |
| Held-out German gauges, seeds 7101 to 7105 | 5.19 to 5.35 | 0.54 to 0.62 | 0.58 to 0.84 | 0.42 and 0.28 at most |

The one whole replay was of the seed that had failed, 540216 of `harborline-day`. It now passes every gate, and every hour against one poller.

| | Bays | Docks | Air | Rivers | City | Least-asked bays missed (2.88% allowed) |
|---|--:|--:|--:|--:|--:|--:|
| Before | 2.65 | 3.97 | 4.10 | 4.83 | 3.11 | 2.92% |
| After | 2.71 | 4.06 | 4.41 | 4.82 | **3.20** | 2.64% |

**So the gates cost 3% of the headline,** and air 8%, where the rig had shown 1%. [It pays a debt that the old controller carried](a-price-that-stuck.md#why-air-rose-by-8).
No other city has been replayed whole, and `SavingTest`'s seven towns still do not all pass.

## What is left

- **The estimate for quiet places is about 12% low,** since the lab's least-asked half is quieter than the controller's quiet cells. The margin of 17% mostly pays for that, and leaves little for luck.
- The bays' day uses 0.95 to 0.97 of its allowance. What the night leaves over is spent by day, at an aim with no margin.
- **In `day-flood`, 5.6% of the air monitors are unchecked,** as before (5.5%). Those are read as often as the law allows, so no price helps.
