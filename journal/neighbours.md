# What neighbours share

## The problem

The release had an alarm for storms ([storms](storms.md)): 18 classes that knew three formulas for a shift, a fixed grid, one storm to a
district, a patrol, and an allowance to keep weather from tripping it. Below the alarm a reading told its neighbours nothing. Slow and small
storms failed. And the smallest risks were three to five times too small, which the planner made up for with controls of its own.

## The design, and what we gave up on paper

A sensor read at some past moment needs one thing: how far its district has gone **since that moment**. So the belief must be about
increments, with their doubts.

| Option | Why not |
|---|---|
| A hidden level for each district, on a grid | Two uncertain levels do not cancel. Every sensor read inside a storm would stay in doubt for good. |
| A Kalman filter with heavy tails | It spreads a jump over all the time that is unobserved, and cannot take back an outlier that turns out to have been first. |
| Neighbours' recent surprises, used as they are | In calm they are only noise, and would double every variance. |
| A tree of areas, weighted by how well each predicts | A leaf with no readings keeps voting for calm. |

We built two speeds. **Weather** is two Kalman numbers on the slope of the log loss, for the shard and each district. **Moves** are online
changepoint detection with a beam of eight courses, each a few steps and slopes with a full covariance. A sensor's gain comes from one
remembered reading. There is no threshold at which behaviour changes, and no list of storms: a swing to and fro is a run of slopes.

## What went wrong

The test was a city of 120,000 with half of it hit, one shard to a kind, under the release's planner. We printed each district's best course
beside its errors every 30 s. Nothing else found these. Figures are missed / false in percent over the run, for rivers on seed 13.

| Version | Rivers | The fault that it still had |
|---|---|---|
| Each move's size learnt apart | 1.85 / 2.37 | A course could not revise its past, so it faked that with pairs of opposite steps |
| Full covariance, and a step of unknown size at each bend | 2.28 / 2.58 | "Those turns were one slope" kept erasing the slope's end |
| That only for young turns | 1.18 / 1.35 | A reading was moved to the nearest step's moment, which is harmless beside a step and ruinous on a slope |
| Mended | 0.30 / 0.34 | The alarm had 0.35 / 0.42, with 5% more contacts |

- **News became an epidemic.** A move too small for any reading to refute gathered weight from its neighbours' news alone, and was passed on. Calm
  air cost 10 sentinels a sensor-hour. A move must be several usual swings, and be borne out by five readings before it is told.
- **That threshold then ate a real storm's end.** A halving of the air is about ten swings, so its undoing was dropped as slight. A move is slight
  only if it is also small beside the course's others.
- **Runs along the Hilbert curve are not compact.** One district of a strip-shaped town held sensors from both ends. Districts are a k-d tree.
- **An empty dock does not show its move.** Treating it as held below zero took the errors stated for docks in a storm from 3.3 times the real ones to
  about 1.7. They are still too doubtful.
- **A gale looked like storms in both directions.** The smaller of the recent upward and downward surprises now widens every sensor's yardstick.
- **Slow fronts.** With one moment for a whole district, a front that takes ten minutes left rivers at 4.48 / 2.04. Learning the stagger gave 2.34 / 1.07,
  and a plane for the delay, with "that step was the start of a slope", about 1.9 / 0.6 to 1.3. The alarm had 0.99 / 0.98, since it knew one pace for the
  whole shard, but was twice as overconfident in its tails. **This is a loss.** Districts of 100 gave 1.68 / 0.53; we had one run of it, and did not adopt it.
- **We dropped the patrol,** thinking that `max_age_s` bounds an unasked storm. It does, but at two hours for bays. It is back as one term of a read's worth.
  Its first version made every sensor of a district worth a read at once, and the planner read dozens.
- **A NaN cost half an hour of everyone's runs.** A district that had been drawn but not yet read gave its worth as 0 / 0. Our rig compared that with a threshold
  and never noticed. The planner added it to every value, and so never read ahead there: false claims of 2.3% on generated docks, against 0.4%. We first
  switched off each new part in turn, which showed only that it was none of them. Switching off *learning* left no reads ahead at all, and that gave it away.
- **Not mended:** after a storm that only a patrol found, two courses that differ in its moment stay in doubt, and draw about 6 reads a sensor-hour for 20 minutes.
  Ignoring old disagreements cut that by three quarters, but broke a start from hour-old history.

For a time three tests were weaker than the alarm's: the patrol's time, habits in a storm, and a storm in a released snapshot. [All are restored](calibration.md#the-patrol-and-the-released-storm).

## Small risks

[The calibrator](calibration.md) has since replaced this correction.

Our first correction tested each curve at other sensors' values, so that replicas would agree on it. It brought in-step air from 1.9 times as many
failures as stated to 1.2, and left air on the day of the flood at 4.3. We guessed that the failures were at short ages, which readings seldom test.
They were at long ones. We guessed that the edges moved with the weather, and froze them: 4.4.

The cause was that **we tested a different forecast from the one that we served**. A reading is scored against a curve from the newest network, which has just
learnt from that sensor's neighbours. Answers had used a curve made up to half an hour earlier. Testing the served curve, at the edges really asked,
gave 1.5 at once. That makes the correction a replica's own, so it is not stored.

It may lower a risk over 2% but never a rarer one. Lowering those too took air from 1.29 to 1.54.

## The alarm beside the shared model

A rig, not kept, drove the forecaster alone: up to 6,000 sensors of a kind for a day, each read when its risk times its age times a random demand passed
a fixed price, or at `max_age_s`. The alarm (03d0c09) had no sentinels there; the shared model is a6b66e9. These are means of seeds 41 to 43, which tuning
never saw. *Cost* is reads plus wrong answers at that price. Each cell is the alarm, then the shared model.

| Truth | Kind | Log loss | Small risks, wrong over stated | Cost |
|---|---|---|---|---|
| In step | Bays | 0.1630, 0.1626 | 1.08, 0.97 | 10.94, 10.95 |
| | Docks | 0.0573, 0.0574 | 0.66, 0.64 | 9.44, 9.44 |
| | Air | 0.0352, 0.0337 | 1.89, 0.90 | 11.24, 11.25 |
| | Rivers | 0.00443, 0.00427 | 1.01, 0.70 | 6.52, 6.44 |
| Independent | Air | 0.0346, 0.0345 | 1.03, 0.83 | 11.12, 11.11 |
| | Rivers | 0.00955, 0.00910 | 2.88, 0.98 | 7.71, 7.79 |
| Neighbours | Bays | 0.1617, 0.1609 | 1.17, 1.01 | 10.76, 10.78 |
| | Docks | 0.0553, 0.0550 | 0.81, 0.74 | 8.98, 8.96 |
| | Air | 0.0456, 0.0393 | 3.16, 0.94 | 13.31, 13.18 |
| | Rivers | 0.00983, 0.00836 | 1.67, 0.90 | 9.47, 9.15 |
| Flood | Air | 0.0953, 0.0817 | 4.43, 1.45 | 26.27, 25.96 |
| | Rivers | 0.00660, 0.00598 | 1.60, 0.85 | 7.99, 7.92 |

**The gain is honesty, not contacts.** We expected neighbours to save 10% to 17% for air and rivers. They save 1% to 3%, and part of the better log loss
comes from the extra reads that honest risks ask for. Under the real planner, on 12 hours of air with real neighbours (seed 12), switching moves off
raised contacts from 3.15 to 3.65, though sentinels fell from 0.28 to none.

In the first ten minutes after hour-old history, with real neighbours, calibration was over 0.03 in 7 of the 12 runs for the alarm and 3 for the shared model.
The worst were 0.064 and 0.059, both for air.

One core, 10,000 made-up sensors, each asked about 100 times a second, on a machine so busy that runs differed twofold. Medians of three, run in turn, for bays, docks and rivers:

| | Alarm | Shared model |
|---|---|---|
| A cached probability in calm, ns | 2.8, 2.8, 4.0 | 3.5, 4.6, 2.9 |
| Just after a front | 4.8, 5.6, 8.4 | 5.4, 7.5, 5.6 |
| Five minutes on | 4.2, 5.1, 8.1 | 3.9, 4.8, 3.7 |
| An uncached one in calm, ns | 115, 234, 408 | 322, 721, 348 |
| Just after a front | 738, 1,069, 1,891 | 681, 1,469, 840 |
| Learning a reading in calm, µs | 6.4, 7.3, 12.2 | 9.9, 16.7, 7.9 |

So a storm costs about twice a calm, partly because calm became dearer: bays and docks nearly always have some unlikely course in mind.

We aimed at a third of the alarm's constants, and have 61 named ones for its 93, in about as many lines.

## Storms under the new planner

The figures of that time (42,000 to 50,000 above calm, `tails` of 1.6 to 15) were of e9e7c8f, before the patrol came back, which acts only in districts that nobody reads. Seed 13 was used in tuning.

- The planner first gave a disturbed sensor 9 more reads an hour. On two seeds, docks and air then failed or nearly failed their slices and calibration, and with 30 they
  were far better. But 30 would pass the limit of 60,000 a minute, so levels have 18.
- **The alarm did better on `storm-fifth`'s calibration and gates:** it met them all, on its one seed, with the old planner and no `tails` gate. It knew the field's shapes.
  What improved is the costliest minute, from 67,952 on `storm-front` to under 50,000 for the same storm in the smaller city. Those two are not the same run.
- Docks in a storm are too doubtful, and so too often unchecked. `tails` fails because nothing hedges the seconds between a front and its first readings.
- `storm-front` was started twice. The first run had the NaN. The second had made 5 simulated minutes in 16, catching up from hour-old history, and was stopped.
- With real neighbours, air's calibration over 12 hours of seed 12 was 0.041, and 0.049 with moves switched off. We did not find the cause.
