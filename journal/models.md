# Models

## The problem

Nearly every label is a prediction, and the planner reads a sensor when its forecast says that the risk has grown. So
the forecast must be sharp and honest about chances of 0.2% to 10%, at ages of a minute to an hour, for any range. It
has about 10 ns and 170 bytes a sensor, and may hold no constant fitted to our traces.

## The shape

| Choice | Rejected | Why |
|---|---|---|
| The network outputs a distribution | The range's edge as an input | Ranges agree by construction, a new edge needs no run of the network, and a storm can shift it |
| One run gives seven ages, renewed every 32 minutes | The age as an input | About one run a reading. Between two ages the chance is a straight line, which fits in one cached long. |
| It corrects a plain Markov chain or random walk | It predicts from nothing | With no history its output is zero and the plain forecast stands. Spread goes on growing at ages never trained on. |
| Hand-made summaries of a sensor | A recurrent state | A sensor's model outlives any change of the kind's network, and fitting one needs no network |
| "Unchanged" is a point mass | A smooth distribution only | A value exactly on an edge, such as 12 under "at most 12", would get one half |

These were reasoned, not measured against their alternatives.

Training reads each history as sparsely as a planner would, with outages and cold starts, and marks each forecast
against the full history. The day being rehearsed is left out of the sensor's profile. Only real sample times are used,
so hourly history teaches nothing about minutes, rather than something false.

## How ideas were judged

A small rig replayed 4,000 bays, or 1,200 sensors of another kind, for 24 hours in steps of 30 s, after 7 days of
history. Every sensor was asked about all the time, at the scenario's edges. It used the tuning sources only, and
Tuesday, Thursday and Saturday; Wednesday and every third source were held out.

- **Log loss** of the stated chances, with reads at random gaps of 3 to 37 minutes.
- **Reads** a sensor-hour at which "read when risk times age passes a price" reaches the error that the `quality` gate
  allows, interpolated between two prices. With no demand to exploit, these are far above the benchmark's.

Another training seed moved log loss by 0.2% or less and reads by 0.6% or less, except for rivers (0.9% in log loss).
Rivers cross an edge so seldom that their reads swung by a factor of two, and are left out.

## What each input is worth

Tuesday, at commit 008af03, whose `Predictor` can switch each group off. Log loss / reads.

| Model | Bays | Docks | Air |
|---|---|---|---|
| Whole | 0.1927 / 15.2 | 0.0869 / 7.34 | 0.0527 / 5.20 |
| No time in state | 0.1926 / 15.2 | 0.0867 / 7.34 | 0.0531 / 5.21 |
| No time of day | 0.1943 / 15.5 | 0.0874 / 7.42 | 0.0531 / 5.15 |
| No daily profile (overall rates kept) | 0.1931 / 15.2 | 0.0887 / 7.66 | 0.0528 / 5.23 |
| No trend | 0.1927 / 15.3 | 0.0870 / 7.31 | 0.0561 / 5.71 |
| No recent swing | 0.1927 / 15.3 | 0.0870 / 7.35 | 0.0536 / 5.30 |
| No level | | 0.0894 / 7.50 | 0.0530 / 5.10 |
| No learning from readings | 0.1930 / 15.4 | 0.0875 / 7.49 | 0.0541 / 5.25 |
| Network not trained on history | 0.1966 / 15.6 | 0.0913 / 7.65 | 0.0539 / 6.01 |
| No history at all | 0.2069 / 16.7 | 0.0945 / 8.30 | 0.0543 / 5.79 |
| 60,000 examples, not 2 million | 0.1944 / 15.3 | 0.0894 / 7.49 | 0.0542 / 5.52 |
| 6 million examples | 0.1926 / 15.6 | 0.0864 / 7.25 | 0.0539 / 5.09 |
| Hidden layers of 128 and 64, not 64 and 32 | 0.1925 / 15.2 | 0.0866 / 7.30 | 0.0535 / 5.29 |

We expected time in state to be the main thing for bays, since their daytime hazard falls from 5% a minute to about 1%
over an hour. Removing it cost nothing, presumably because the moving means and last steps say the same. No one group
matters much to bays, and all of history is worth only 9% of their reads. **What is left in bays is chance, and no
forecast will remove it.**

## Ideas tried after that

Geometric means of the three days, as a change in log loss against the same build without the idea.

| Idea | Bays | Docks | Air | Kept |
|---|---|---|---|---|
| Distance from the recent low and high | | -0.8% | -0.6% | Yes: about 2% of reads |
| Tails that fall as a power | | 0.0% | -0.4% | Yes: air's stated error rose from 0.85 to 0.90 of the real one |
| Weight decay | -0.1% | +0.1% | -0.1% | Yes: bays' rose from 0.94 to 0.96 |
| Profile in 12 periods, not 24 | +0.1% | +0.1% | 0.0% | Yes: 24 bytes |
| A shard-wide liveliness term | 0.0% | 0.0% | +0.2% | Yes: see below |
| Weekday and weekend profiles, given the true calendar | -0.1% | -0.6% | | No, but see days off below |
| Each bay's own hazard by time in state | -0.2% | | | No |
| Each sensor's spikiness and flicker | | -0.2% | -0.4% | No: 24 bytes. Later, for continuous values only. |
| Two mixture parts, not three | | 0.0% | +1.5% | No |
| Four parts | | 0.0% | -0.2% | No |
| Noise on the inputs in training | 0.0% | +1.7% | +0.8% | No |
| Serving an average of recent weights | +0.1% | +0.5% | +0.9% | No |

The weekly profile was the surprise. A week of history holds two weekend days, and a sensor's own recent swing seems to
tell the network most of what the calendar would.

## Learning from readings, and copies

The network goes on learning from every reading at a rate of 0.0001, in place of a separate recalibration. On air that
cut log loss by 3.2%, and the calibration error from 0.029 to 0.010. A rate five times higher saved another 11% of
air's reads on Tuesday.

**We did not take that.** Air's 6,000 sensors are copies of a few dozen series, within five minutes of each other. With
the copies moved days apart, the log loss was 0.0593 with no learning, 0.0592 at our rate and 0.0593 at the high one.
So the fast rate's gain may come from one copy foretelling another. Some of our own rate's gain may too, though a real
city also shares its weather, and the test removes both. It is at most about 8% of air's reads.

## Sure and wrong

- **Livelier than its history.** A test made bays change eight times as often. Hours later the model expected 9.6% of
  its answers to be wrong, and 25% were: the network learns too slowly for that, and must. `Liveliness` is one number a
  shard, with a Kalman filter of its own. It is worth nothing on ordinary days, and passes this test.
- **Its first version raised false storms.** A continuous value that had not changed at all was credited to the
  narrowest part of the mixture, so quick re-reads shrank every spread fivefold. Such a reading now counts only toward
  the point mass.
- **Outages** of 2 to 24 hours are in the training data, and a test checks all three families after 8 silent hours.
- **Where nobody reads.** Under a planner, stated errors are about 0.97 of the real ones for bays and 0.85 for air: a
  sensor whose risk is underestimated is the one left unread. The planner measures and corrects this.

## Speed

Rows of weights are separate arrays and are added four at a time, so that the JIT can vectorise them without the
incubating Vector API. `exp` and `log` are our own few lines, since replicas must learn the same bits. The first edge
cache could be filled by six one-off edges, and then cost 200 ns a sensor in place of 2. It now keeps busy edges through
growth, and never evicts one for a newcomer.

## A second look, on the planner's own readings

Contacts were a fifth over the target, so we asked how much better any forecast could be. We recorded every reading that the
planner took in the harness on `harborline-day` (tuning sources), and replayed them to each variant. Unless a line says
otherwise, a figure is the change in log loss at the scenario's edges on those readings, against release 0.1.0. It is the geometric mean of
Tuesday and Wednesday, with Thursday too for air, and Thursday and Monday for rivers. Another training seed moves air by about
0.2 of a point and rivers by 0.4.

### The ceiling

Boosted trees started from the product's own log odds, learnt from Tuesday's and Thursday's readings, and were scored on
Wednesday's. They had 40 to 50 inputs, from each sensor's whole week of history and its last readings, with no limit on memory.

| Inputs added | Bays | Docks | Air |
|---|---|---|---|
| None: recalibration alone | 0.0% | -0.1% | -0.2% |
| Time of day, finely | 0.0% | -0.1% | -0.2% |
| Time in state and earlier stays, or the last eight readings | 0.0% | -0.2% | -1.2% |
| Its own profile at three widths | -0.2% | -0.3% | -0.2% |
| The same from weekdays only | -0.3% | -0.6% | -0.1% |
| Its own hazard by time in state, or its own crossings from this level | -0.2% | -0.3% | -0.5% |
| Its own recent surprises | 0.0% | leaked | leaked |
| The whole kind's surprises in the last minutes | 0.0% | leaked | leaked |
| All | **-0.7%** | -2.5%, with the leak | -2.6%, with the leak |

The leak was ours: a reading's outcome at one edge reached the inputs for the next edge. We chased that gain in docks with 30
new inputs before we saw that it lay far from the edge, where no real signal could. So the last two figures are upper bounds.

The `quick` fit costs bays 0.9% in log loss, and in one harness run 0.7% in contacts and 0.6% in errors: roughly 2% at equal errors.
**So even the trees' forecast would save bays 1% or 2% of their contacts.** The target cannot be reached from here.

### What was tried

| Idea | Bays | Docks | Air | Rivers | Kept |
|---|---|---|---|---|---|
| Days off weigh a quarter in the profile, and are an input | -0.25% | -0.3% | | | Yes. Saturday: +0.1% and 0.0% |
| With that, the kind's pulse by quarter of an hour | -0.31% | -0.3% | | | For two states |
| With days off, 24 periods | -0.3% | -0.4% | | | No: 24 bytes |
| Time of day as 48 inputs a state | 0.0% | | | | No |
| Baselines that a spike hardly moves | | | -0.2% | -0.3% | Yes |
| With those, slopes limited at 20, not 5 | | | -0.6% | | Yes, at 30 |
| Shares of still and reversed readings, and sizes of changes | | | | -2.2% | Yes |
| All of those and 20 more inputs, with the old limit | | 0.0% | -0.6% | -1.9% | No |
| Training on chances at random edges too | | +0.5% | -0.2% | +0.2% | No |
| More weight on short ages | +0.1% | +0.2% | -0.1% | | No |
| Momentum | | +0.1% | +1.0% | | No |
| Dropout (air and rivers with the baselines) | +0.1% | | +0.2% | 0.0% | No |
| Three times the examples | | -0.1% | | | No |
| The same, with wider layers and the 30 inputs | | -0.4% | | | No: four times the training |
| Hidden layers of 32 and 16 or 24 | +0.3% | | +0.8% | +0.6% | No |
| Training mostly on small counts, against -0.36% without | | -0.55% | | | No: twice the training |
| All that was kept so far, and some examples that look hours ahead | -0.3% | -0.4% | -0.8% | -1.5% | 7fdb114 |
| With a sensor's spikiness over weeks | | | -1.2% | -2.5% | 6b6739c |

The limit on slopes was a fault. A spike pulls hard on a scale, and cutting that pull short biases every tail thin.

Days off are found, not given, since the product knows no time zone. The best 48 hours explained 0.55 of what differs between
days for bays and 0.83 for docks, and fell on the weekend. Continuous kinds get none, because one week of weather would pass for a timetable.

### How much of it held

Log loss of all sensors, read at random gaps, before and after both commits.

| Case | Bays | Docks | Air | Rivers |
|---|---|---|---|---|
| Held-out sources, Wednesday | -0.5% | -0.3% | +0.3% | +1.0% |
| The same, Tuesday and Thursday | | | +1.1%, -0.6% | +3.7%, -0.8% |
| Tuning sources on Friday, Sunday and Monday, not used before | | | -1.2%, -0.9%, -0.8% | +7.9%, +1.9%, +0.1% |

Bays and docks held, air held on new days but not on new sources, and **rivers gained nothing**. Their network learns 30 series by
heart, and more inputs help it to. Two cures were each worth about 2% over six days, and neither is shipped. A third of the
examples cost air 1%, and we found no rule that tells the two apart without counting copies. Adding mirrored histories suits a
river, but would turn a temperature's day upside down, and we had no such trace to test on.

In the harness, with the planner of 0327d36: contacts a sensor-hour, and missed plus false in percent.

| Case | Before | After |
|---|---|---|
| Bays, Wednesday | 2.57, 3.85 | 2.58, 3.87 |
| Bays, Thursday | 2.57, 3.44 | 2.49, 3.52 |
| Docks, Wednesday | 4.29, 1.47 | 4.27, 1.47 |
| Docks, Tuesday | 4.37, 1.54 | 4.34, 1.54 |
| Air, Wednesday | 3.45, 1.06 | 3.25, 1.08 |
| Air, Tuesday | 3.41, 1.27 | 3.18, 1.30 |
| Rivers, Wednesday | 2.37, 0.32 | 2.23, 0.31 |
| Rivers, Tuesday | 1.89, 0.26 | 1.90, 0.24 |
| Rivers, Saturday, seed 23 | 12.74, 3.88 | 10.36, 4.53 |

A few hot sensors move a day's errors by 1% or 2% on luck, so the harness cannot see the gain in bays. Four more pairs with the
earlier planner gave 1.8% fewer contacts and 1.3% more errors, which is also no change.

### The hours that fail

We traced the wrong answers of failing hours to their sources.

- **Bays at night.** We blamed the feed's reset. In three of the four hours traced, about half of the false claims came from one source
  at a stated risk of 0.1% or 0.2%, in readings 10 to 30 minutes old. That is for the planner to bound.
- **Rivers.** In each of three hours, one gauge rose 0.08 to 0.13 m between readings 25 to 90 minutes apart, and its copies
  made 57% to 77% of the errors.
- **Calibration in a short run.** Air's hours on one day ran from 0.012 to 0.095, with either sign, and the day came to 0.006.
  An hour of 45 series is too small a sample for a bound of 0.03, and only learning one copy from another would hide that.
- **Docks an hour after their last reading** are stated 0.05 to 0.1 too likely to have bikes in the rush hours, day after day. Days off,
  the pulse, examples that look far ahead and weight on small counts all left that as it was. We did not find the cause.

### Size and speed

A bay's value, its value in calm and its last three steps are bits, and now share a long with the time. With its means as
fractions, that is 28 bytes less. A continuous model grew by 26, so the benchmark's mix saves 14 bytes a sensor. New inputs
go after the old ones, so a network of version 1 loads with zero weights for them and gives the same answers.

Learning a bay's reading has no hot spot: a third is the forecast, a third the watch for storms, and under a third training. At
5 µs, 2 million sensors read three times an hour cost each replica 1% of a core, so we left it.

## Starting from hour-old history

`server-loss` fails `calibration` for rivers, and short trials of the peak fail it too. We blamed [false storms](storms.md#false-storms-after-hour-old-history).
They were real, but removing them cured neither.

**Rivers.** A replay of that city's 100,000 gauges alone gave 0.046. Over 99.8% of the cases are in the two outer bins, with gaps of 0.001 or less.
One other bin, from 0.8 to 0.9, just reaches 1,000 cases, and so makes a third of the score. Eight source series gave 93% of its cases. Each was stated
at 0.86, and they came true at 0.24 to 0.98. The bin's gap was +0.13 at this start, and -0.04 to -0.07 at four others, which scored 0.001 to 0.023.
So this is mostly the luck of a few series. The full scenario was not run again.

**A shared drift.** We tried one number for a shard, moving the centre of every hour-old forecast, fitted with hindsight at each of twelve starts (`quick`).

| Calibration error of hour-old forecasts, each bin of 20 cases alike | Docks | Air | Rivers |
|---|--:|--:|--:|
| Mean as they are | 0.045 | 0.154 | 0.121 |
| With the best drift | 0.035 | 0.149 | 0.117 |
| At the peak's start, before and after | 0.041, 0.027 | 0.213, 0.250 | 0.252, 0.190 |

Air and rivers err series by series, which only learning one copy from another could correct. Docks would gain in the mornings, but a changing
drift must empty the edge cache, and the gate would still fail. It was not built.

**An upload after the first readings** was a real fault. A sensor with no model is read within about 15 minutes, or at once if a query wants it, so a quarter of a
large city has a reading before its history arrives. The upload then kept that one reading and threw away the history's swing, means and texture. Now up to three
such readings are added to the history's. Log loss over the next 14 minutes, for sensors with one, at the twelve starts:

| | Docks | Air | Rivers |
|---|--:|--:|--:|
| The reading alone | 0.1091 | 0.0693 | 0.0058 |
| After the history | 0.1045 | 0.0608 | 0.0053 |
| Starts at which that is better | 12 | 10 | 7 |

With a minute of queries before the upload, docks then took 3% to 20% fewer contacts at three starts, and bays the same. The river replay took 7% fewer, and
with both changes scores 0.042. A replay of the peak's air went the other way, from 0.051 to 0.070 with the same errors.
