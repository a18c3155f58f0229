# A turn needs three sensors nearby

## The problem

Neighbours' readings could give a sensor a sure label against its own last reading. Three patches had each covered one form of that: a limit on a first move that one reading had shown, a limit on a wild turn after a rest, and a box around a move's followers.
Each new check found another form: [a second flood in one town](bugs/second-flood-sure-in-other-town.md), [a spike in a flood](bugs/spike-after-flood-moves-all.md), and [a rise that had ended](unseen-turns.md).

To see the whole class, we drew 900 random towns of gauges, air monitors and docks with up to two earlier storms, twice over. In the first set, one or two sensors then gave up to 40 wild readings. In the second, one of two towns 15 to 180 km apart went on moving.
We looked at sensors that had not changed. A label is counted as wrong if it gave 0.9 or more to a change of half a storm, and `expected` as far if it was off by as much.

| Of 900 | Wild sensors: wrong label | Only `expected` far | Two towns: wrong label | Only `expected` far |
|---|--:|--:|--:|--:|
| 0.4.0 | 151 | 659 | 426 | 409 |
| Three sensors nearby for each turn | 0 | 219 | 4 | 13 |
| And a narrower fence for `expected`, and doubt about slopes that nobody nearby has seen go on | 0 | 69 | 0 | 10 |

## The rule

Each hypothesis keeps a short list of the sensors that have made its turns, with their places. Turns that three of them near a sensor have not made get at most 0.3 of its forecast. [The manual](../docs/internals/forecasts.md#confirming-a-turn) has the details. The three patches are gone from forecasts.

| Option | Verdict |
|---|---|
| Count the followers from the sensors' tracks at each reading, and store nothing | Not built. It would read a few hundred tracks for each reading in a storm, and a track forgets a turn after two more readings. |
| A list of the district's last large changes, apart from the hypotheses | Not built. Ordinary noise would push out the sensors that had shown an old step. |
| Clamp the label at 0.89, and leave the distribution | Not built. `expected` would still follow a spike, and `top` would still claim the sensor. |
| Let news from the next district count as confirmation | Not built. It would cost no reads, but one faulty sensor beside a storm would again decide for its district. |
| **A list in each hypothesis, and a forecast that stops at the first unconfirmed turn** | Kept. What the hypotheses learn does not change. |

Nearby is 10 km, as the box's margin was. With that alone, no gauge of a national network would ever be confirmed. So it grows to three usual gaps between sensors, which is a judgement.

The list is stored from cluster version 10. We first kept it in memory under the older versions too. A copy then differed from its original by 0.25, so those versions now go by the stored count of readings, and only in districts of one town.
`ReleasedReach` keeps the old limits' arithmetic, because the hedge that 0.4.0 stores rests on it.

## What went wrong on the way

- **Only a sensor that had changed could confirm.** Few sensors are read during a storm, so its end stayed unconfirmed, and one town of bays was biased by 0.059. A sensor that is back where it was before the storm now confirms the end.
- **A turn of no size was let through.** A slope that had not yet reached a sensor still widened its forecast, by 0.1 of being six bikes off. The variance now counts as well as the distance.
- **`expected` still moved.** It fenced values at six widths of the middle third, and 0.3 with a sensor's own tail passes a third. The fence is now ten widths of the middle fifth, which is the same for a normal distribution. Counts had no fence, and now have one of at least six.
- **Forecasts stayed held back.** After news of a turn, one reading makes it likely, and the district's doubt then bought no more sentinels. We also left held-back forecasts out of the calibrator's tests, guessing that they would teach it wrongly. That guess was wrong.

The two faults of that last point were mended one at a time, on 12 towns of 4,000 air monitors with a storm of twelve minutes and generated traces. The figures are the mean calibration error, with the worst town's in brackets.

| | Contacts a sensor-hour | Whole run | As the storm leaves |
|---|--:|--:|--:|
| 0.4.0 | 8.77 | 0.012 (0.016) | 0.016 (0.026) |
| The rule alone (9f069991) | 8.76 | 0.017 (0.025) | 0.026 (0.048) |
| With sentinels until a turn is confirmed | 8.74 | 0.014 (0.025) | 0.021 (0.031) |
| With the calibrator testing every forecast in full | 8.73 | 0.013 (0.027) | 0.020 (0.070) |
| **With both** (3984d376) | 8.74 | 0.013 (0.021) | 0.017 (0.033) |

The other kinds, in 12 such towns each:

| | Contacts: 0.4.0, the rule alone, both | Whole run: the same | As the storm leaves: the same |
|---|---|---|---|
| Rivers | 8.35, 8.64, **8.87** | 0.012, 0.015, 0.012 | 0.004, 0.004, 0.004 |
| Docks | 7.73, 7.76, 7.75 | 0.015 (0.032), 0.018 (0.065), **0.018 (0.064)** | 0.016, 0.016, 0.014 |
| Bays | 4.76, 4.74, 4.76 | 0.014, 0.014, 0.014 | 0.020, 0.021, 0.022 |

So a rising river costs 6% more contacts, and the worst town of docks is less well calibrated.

## Rises among gauges that push

The rule did little for [unseen turns](unseen-turns.md). Three neighbours do confirm a slope, but a reading that comes once a period cannot say whether the rise came before or after another gauge's own reading.
These are 200 fleets in the period after a short rise, and 200 during one. *Rejected* is for the true level, give or take a tenth of the rise. *Own* is the part of that whose last reading was still right. *Sure and wrong* is for a random threshold.

| | After: rejected | Own | Sure and wrong | During: rejected | Sure and wrong | Unchecked | Calibration error: after, during, both |
|---|--:|--:|--:|--:|--:|--:|---|
| 0.4.0 | 2.7% | 1.3% | 0.26% | 2.7% | 0.53% | 13% | 0.020, 0.013, not measured |
| Three sensors nearby | 2.5% | 1.1% | 0.23% | 2.7% | 0.46% | 14% | 0.027, 0.015, 0.017 |
| And 0.12 for its having ended | 1.7% | 0.03% | 0.03% | 3.0% | 0.44% | 20% | 0.034, 0.029, 0.024 |
| **And 0.2 for any pace up to twice the last period's** | 1.2% | 0 | 0 | 2.0% | 0.22% | 21% | 0.039, 0.039, 0.026 |
| The same with half the bridge's width | 2.2% | 0 | 0.03% | 3.5% | 0.34% | 18% | 0.026, 0.036, 0.016 |

We chose the fewest wrong labels. **It costs calibration:** either phase alone is over 0.03, though a forecast cannot know which phase it is in. These fleets had no searches, so the calibrator had corrected nothing.
The weights were chosen on these fleets, which include the test's. The gauges that are still rejected have an unread level and a forecast too wide for so narrow a range.


## Whole replays

*New* is 0.4.0 with only the forecasts and patrols of 3984d376 put in. Each cell is one run on recorded traces, and none was repeated. The new storms were judged against the twin and the poller of the old ones, with `quality` and `slices` worked out from the reports.
[A later fix](bugs/undone-storm-garbles-the-next.md) ran only in the small towns, where no mean moved by over 0.002, or 1% of the contacts.

| | 0.4.0 | New |
|---|---|---|
| `harborline-day`, seed 792379: contacts | 2.967 | 2.959 |
| Gates that fail | None | **`slices` against one poller: false bays in hour 12, by 7%** |
| `storm-front`: contacts | 3.870 | 3.876 |
| Above the twin in the worst minute, arriving and leaving | 44,840 and 30,921 | 43,365 and **38,582** |
| Docks' calibration error, in the storm and as it leaves | 0.010 and 0.013 | **0.024 and 0.029** |
| Rivers', as it leaves | 0.014 | 0.023 |
| Gates that fail | `quality` (air listings, 0.44%), `slices` (least-asked bays, 2.32%) | The same two: 0.43% and 2.39% |
| `storm-fifth`: contacts | 5.07 | 5.13 |
| Above the twin, arriving and leaving | 26,630 and 25,176 | 26,376 and 25,527 |
| Calibration error as it leaves: air, docks, rivers | 0.028, 0.016, 0.035 | 0.013, **0.026**, 0.028 |
| `abstaining`, which fails | 3.23% | 3.25% |
| `day-flood`, air and rivers alone: contacts | 11.63 and 6.37 | 11.65 and 6.16 |
| Gates that fail | `abstaining`; `slices` (a river hour, 8.3% missed) | The same two: **9.5%** |

**The failed hour** looks like chance. The hour before it and two soon after were better by as much. The rule that decides takes five seeds and five pollers, so we ran that on the whole of 3984d376, which has the release's other changes too.
It passed every gate at 3.10 contacts, and no hour failed, even against one poller.

**Docks** are less well calibrated in both storms, and are just inside the target as `storm-front` leaves. That is probably a real cost, and we did not find its cause. The dearer minute as that storm leaves did not show in the smaller one.

`storm-front` took 84 minutes with its twin and poller in a heap of 13 GB, and 73 minutes alone in 8 GB, on busy cores.

## What is left

- Two sensors that swing wildly again and again still widen their neighbours' own curves, through the gradual spread. That gives no sure label, but can move `expected`, as the first table shows.
- A confirmed slope is still carried on in `expected` for a town that has not been heard from since. It only gives no sure label there.
- A storm in one town leaves the next at 0.3 whether or not it has come there too. No reading says which, so that figure is a limit and not a measured rate.
