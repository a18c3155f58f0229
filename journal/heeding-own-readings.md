# A sensor's own reading against its district's hypotheses

**The problem.** Two scripts showed gauges with sure labels far from their own last readings: [early reporters that rise twice](bugs/early-reporter-rises-twice.md), and [a steady town that a far flood lifts](bugs/far-flood-lifts-steady-town.md). The second failed its control too.

**Finding the class.** We wrote the two rules as seeded properties first (`OwnReadingTest`). Each seed draws a flood and a fleet that mixes reads, pushes on a clock, pushes in rounds and pushes on change. A seed fails if any gauge that has reported since the water came to rest is sure to be far from that reading. The code of 0.5.0 failed 35 of 120 trials.

We printed the hypotheses behind each failure. All had one shape. The hypothesis had the *total* of the move about right, but had put too little of it before the sensor's last reading, and the rest after it. It got there in several ways:

- The district learnt of a step only from a round of pushes, and dated it halfway through the gap.
- Readings that each span the whole rise cannot tell when it ended, so one town alone can fit a slower and longer slope. That is the second cause, which the script's control shows.
- Readings from the far town resized or extended moves that the near town had rightly confirmed.

A confirmation did not help, because it is tied to a hypothesis. A neighbour whose change spans the whole rise "confirms" any later part of it that the hypothesis invents.

| Option | Trials that fail, of 120 |
|---|--:|
| 0.5.0 | 35 |
| Keep the anchor through a sensor's own jump, count its excess as part of the move, and date each confirmation by how far its sensor went | 17 |
| The same with the towns 500 km apart, which stands for giving each town a district | None of the 60 with two towns; the 5 with one town remain |
| The anchor and the excess, and a cap of 0.85 unless three sensors nearby have changed since the reading (chosen) | 0, and 0 of 600 |

**What failed.** Dating confirmations was our first guess, from the script's own account of its cause. It still measures a witness against the hypothesis, so it inherits the hypothesis's error. We removed it.

Dividing districts at the gaps between towns cures the cases with two towns, but not those with one, nor a river whose gauges leave no gap. It would also have made districts too small to repay a patrol. We did not build it.

Counting the excess as soon as it passed one deviation harmed true slopes, where every keen follower has some. The share of gauges that are rejected for their true level just after a rise shows that (`PushingFleetsTest.norInManyOtherFleets`, whose limit is 2%):

| Excess counts from | Without `KindSwing` | With it |
|---|--:|--:|
| Never | 1.6% | 0.7% |
| One deviation | 4.7% | 2.6% |
| Two deviations | 2.1% | 1.0% |

The code asks for two deviations of the sensor's own life, and three of its gain.

**The choice.** `SeenChanges` records only facts: this sensor, here, went up or down between these two moments. No later reading revises them. The cap that rests on them can only make a label less sure, and leaves unsure probabilities alone. It is 0.85 rather than 0.89 because the cache may be 0.04 off.

**Cost.** Gauges that only push, once a period, are seldom sure to have gone on rising between two pushes. Each district stores up to 6 changes for each town, of 28 bytes. The forecast state is now format 8, from cluster version 11.

**What remains.** The cap bounds labels, but `expected` can still follow a wrong hypothesis. A sensor that has not moved yet relies on the older confirmations, so a far town can still inflate the size of a move that its own town has confirmed.

## A replay beside 0.5.0

This is one run each of `storm-fifth` on its own seed, by `stress` with one server and only ten minutes of warm-up. It has all the forecasts' rules of version 11, and the new patrols. One run cannot tell these differences from chance: the bays, whose learning has not changed, differ as much. `storm-front` and `harborline-day` have not been replayed.

| | 0.5.0 | Now |
|---|--:|--:|
| Contacts | 756,053 | 771,836 |
| Contacts over the twin's in the costliest minute | 9,657 | 9,122 |
| Rivers' true matches missed | 1.36% | 0.62% |
| Calibration error as the storm leaves: docks, bays and rivers (limit 0.03) | 0.013, 0.014, 0.014 | 0.026, 0.026, 0.025 |
| `quality` | Passes | **Fails:** air listings are 0.48% off, where 0.45% is allowed |
| `abstaining` | Fails, at 6.1% unchecked | Fails, at 5.8% |
| `slices`, `calibration`, `tails` and `verification` | Pass | Pass |
| Limits of `slices` that storm sensors fail from 5 minutes | 1 | **2** |
| The storm's other targets | Met | Met |
