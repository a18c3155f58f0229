# The figures of 0.3.0, and the first whole replays

## The problem

Every figure for contacts had come from a shortcut: one kind at a time, a fifth or a quarter of the city, a rig without servers, or a seed that we had tuned on. Some were two releases old.
So we froze the planner and the forecasts at commit 2971ede1, and measured again. [Contacts](../docs/results/contacts.md) and [storms](../docs/results/storms.md) have the results.
This entry has the method, what the shortcuts had hidden, and the older figures that the results no longer show.

## Method

The five seeds were drawn from the commit's hash. Before any result was in, we fixed that every other day would use the first of them, and then the next ones in order if time allowed.
The first turned out to be the cheapest of the five (2.96, against a mean of 3.10). So **a one-seed figure is probably about 4% kinder than a five-seed mean would be**, and should be compared only with others on that seed.
No run was repeated for a better result. The three whole events use their scenarios' own seeds, and the storm's budget had been trimmed on its seed.

| Run | Wall time | Cores | Live heap |
|---|--:|--:|--:|
| One seed of the day, with five pollers | 32 to 37 minutes | 1 | About 0.3 GB |
| `threshold-herd` | 21 minutes | 2 | Under 1.4 GB |
| `storm-front` | 76 minutes | 3 | 10 GB. With a heap of 14 GB, a third of the storm's peak went on full collections. |
| `server-loss`, with 10 minutes of warm-up | 83 minutes | 3 | 13 GB |

The first try at `server-loss` filled a heap of 22 GB while it was still loading, since the simulated disks were in the heap. It ran once large simulated files were kept outside it (0503ff85).

## What the shortcuts had hidden

| We had | The whole or unseen run gave |
|---|---|
| 3.14 contacts for the day, a kind at a time | 3.10. That shortcut was sound. |
| A peak of 29,469 extra contacts in `storm-fifth` | **35,980** in `storm-front`, which misses the target |
| A gateway at 80.4% in an armed storm, after a short warm-up | **90%** |
| A herd that cost 1.09 times the small one, with docks alone | 0.92 |
| A lost server that cost 1.01 times the twin, in a quarter of the city | 1.04 |
| Rivers far cheaper than their best baseline, at 4.6 against 6.5 on seed 12 | **Dearer**, at 4.84 against 4.74 |
| German gauges that passed every gate, on one seed | Two of five seeds fail an hour |

**The storm.** Two things changed between 29,469 and 35,980, and we did not separate them. The whole city has far more sensors just outside the storm, which are checked as news of it spreads.
And the prices of calm days had changed. A figure 2% inside its target, on the seed that it was trimmed on, should never have been read as a pass.

**Rivers.** On a calm day their cost is the 15-minute age limit, and even the oracle needs 4.11. Harbinger renews a reading 80 s early so that it can retry in time, and so uses only two thirds of the errors that it is allowed.
A forecast pays when rivers move: on the German gauges `demand-cache` needs twice our contacts.

**The least-asked bays** fail `slices` by 1% to 9% in the herd, the storm, the lost server, `day-neighbours` and `day-flood`. The events are not the cause, since the three twins have about the same false claims there
(2.25%, 2.21% and 1.49%, against 2.18%, 2.33% and 1.45%). The likely cause is [the thinner margin](margins.md) for quiet places, which was set on whole days of `harborline-day` and holds on all five of them.
The gates of other cities should have come before that saving. We left it, because changing the planner would have voided every other figure. It is the first thing to try next.

**Other gates of the whole city** fail without the event too. The twins' totals of air listings are as far off (0.52% and 0.50%), and the lost server's twin has as many sensors unchecked (5.4%).
We take the second for the short warm-up, since `storm-front` passes that gate after an hour, but the two also start at different times of day.

## The late jump

One river gauge of `day-independent` was scored as wrong for 5,133 s, where 960 s are allowed. That would be a serious fault, since no forecast may outlast `max_age_s`.
A replay repeats exactly, so we ran it again and printed every scored answer about that gauge.

| Seconds after the jump | Answers |
|---|---|
| Up to 257 | Listings reject it, wrongly |
| 264 | A `top` query for verified matches leaves it out |
| 267 | A listing shows it verified |
| 267 to 5,130 | 730 listings, all right |
| 5,133 | The next `top` query for verified matches leaves it out too. Three seconds earlier, a listing gave it 0.998. |

The lab follows `top` apart from listings, and a spell of wrong answers ends only with a right one of the same sort. Rivers get no `top` queries but the lab's own rare ones, so two wrong answers made one long spell.
We did not trace why the second left the gauge out. Such a query lets a sensor whose reply is lost or late give way to farther ones, which would explain it.
We changed neither the rule nor the seed, and report the miss. A better rule would count only the time for which wrong answers kept coming.

## Older figures

These were not measured again. They are of version 0.1.0, on one seed, and most ran a kind at a time. `demand-cache` ran on each scenario's own seed, so the two are only roughly comparable.

| Scenario | Bays | Docks | Air | Rivers | City | `demand-cache` | Gates that failed |
|---|--:|--:|--:|--:|--:|--:|---|
| `harborline-day`, five seeds | 2.84 | 3.94 | 4.10 | 4.57 | 3.23 | 4.81 | |
| The same with no `max_age_s` | 2.68 | 3.83 | 2.91 | 1.52 | 2.77 | 4.80 | Air's `slices` and `abstaining` |
| `day-neighbours`, three seeds | 3.06 | 4.04 | 7.09 | 6.19 | 3.92 | | Four river hours and a bay hour |
| `day-weekend` | | | 6.52 | 5.13 | | 22.06 for air, 13.36 for rivers | Three river hours |
| `day-slow-radio` | 4.36 | 4.62 | 9.12 | 5.68 | 5.17 | 7.21, but 4.11 for bays | The least-asked bays and docks; rivers' `slices` and `verification` |
| `day-thin-demand` | 2.37 | 3.01 | 9.79 | 5.32 | 3.69 | 4.71, but 1.44 for bays | A river hour |

- On seed 12 of the day, `band` needed 6.66 contacts, and 7.26 when it had to pass `slices` and `abstaining` too.
- In 0.1.0, `harbinger quality` gave 0.91 to 1.08 of the scored errors for bays, docks and air. For rivers it gave 0.94 to 1.22, and up to 1.93 on `day-independent`. It cannot know of errors that no reading saw, and on `day-half-armed` it gave half of the rivers' missed matches.
- In a quarter of the city, an earlier planner made 3.31 contacts with stock CoAP arms and 3.51 with none. With half of the sensors armed it made 2.51, but rivers failed `quality` by 16%.
