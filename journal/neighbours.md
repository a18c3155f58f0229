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
  In the test town it needs 8 minutes for docks, where the alarm's needed 5.
- **A NaN cost half an hour of everyone's runs.** A district that had been drawn but not yet read gave its worth as 0 / 0. Our rig compared that with a threshold
  and never noticed. The planner added it to every value, and so never read ahead there: false claims of 2.3% on generated docks, against 0.4%. We first
  switched off each new part in turn, which showed only that it was none of them. Switching off *learning* left no reads ahead at all, and that gave it away.
- **Not mended:** after a storm that only a patrol found, two courses that differ in its moment stay in doubt, and draw about 6 reads a sensor-hour for 20 minutes.
  Ignoring old disagreements cut that by three quarters, but broke a start from hour-old history.

Two tests are weaker than the alarm's. Up to 2% of sensors in a storm may learn habits from it, since no flag covers a whole district. And a storm that is under way
in a snapshot of the first release is not carried over: its sensors' models are, and new readings show it again.

## Small risks

Our first correction tested each curve at other sensors' values, so that replicas would agree on it. It brought in-step air from 1.9 times as many
failures as stated to 1.2, and left air on the day of the flood at 4.3. We guessed that the failures were at short ages, which readings seldom test.
They were at long ones. We guessed that the edges moved with the weather, and froze them: 4.4.

The cause was that **we tested a different forecast from the one that we served**. A reading is scored against a curve from the newest network, which has just
learnt from that sensor's neighbours. Answers had used a curve made up to half an hour earlier. Testing the served curve, at the edges really asked,
gave 1.5 at once. That makes the correction a replica's own, so it is not stored.

It may lower a risk over 2% but never a rarer one. Lowering those too took air from 1.29 to 1.54.
