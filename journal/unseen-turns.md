# Turns that no reading can see

**The problem.** [Gauges were rejected for their own steady level](bugs/ended-rise-goes-on.md), hours after a rise. We first guessed at a slope that was left open, or a network that had learnt the rise. Both guesses were wrong.
Printing the best hypothesis showed one pattern every 15 minutes, which was the period of the pushes: up for seven minutes, down for six, and level for two.

A reading tests only the distance since its sensor's last one. If all push once a period, any wave of that period fits every reading. One wrong turn starts it, such as an overcorrection where a steady rise bends on the logarithmic scale.
A period later that turn leaves the span, and the only repair on offer is a new turn now. That is the same error again.

**Options.** At each reading we offer a rival: the best hypothesis up to the sensor's last reading, and then one steady pace, or none. It needs no more turns, so it wins when the wave needs its next one.
We ran 100 random fleets of 30 to 200 gauges, with periods of 2 to 30 minutes and rises of 10 to 120. The table gives the share of gauges rejected for their true level, give or take a tenth of the rise.

| A rival is offered | In the rise | In the period after | In the third and fourth periods |
|---|---|---|---|
| Never (0.3.0) | 8.4% | 34.4% | 32.8% |
| After two turns in the span | 3.0% | 9.6% | 0.06% |
| After one turn | 2.2% | 6.5% | 0.04% |
| After one turn with a slope, or as rest after two steps (chosen) | 2.3% | 8.0% | 0.06% |
| The same, and as a slope after two steps | 1.6% | 7.8% | 0.06% |

A second rival, in which the slope had ended earlier, took the 9.6% to 8.9%, and was left out. Five times the rival's weight gained about as little.
We chose the form that never turns steps into a slope, because for a whole period no reading tells those apart. With sudden rises, its figures are those of 0.3.0.
That held only for readings in order, so [a steady pace now needs a district that was already moving](bugs/batched-pushes-erase-flood.md). The table is from before that.

**What is left.** The end of a slope still takes part of a period to show. Three of the 100 fleets at some time rejected over a tenth of their gauges after the second period, where 49 did before.
The one that we examined pushed every two minutes. Its rise had been learnt as each gauge's own swing, so its forecasts stayed very wide for over an hour.

**Cost.** While a district turns, each reading weighs one more hypothesis.

## Doubt within a period

**The problem.** In the period after a rise, gauges were still rejected for their true level. We printed the hypotheses of eight such fleets, expecting a slope that ended late. Only one or two had that.
The others had all sorts of paths: steps for a slope, a false fall, a rise that began again. Each fitted every reading, and each was sure of itself. No further rival would cover them all.

**Choice.** Readings that come once a period cannot say how a move was spread within it, so the forecast now says so. Where a district's readings keep to a period, and it has had a slope or three turns in the last two,
a forecast gains the variance of a Brownian bridge. Its deviation is a share of the district's path over those two periods. What is learnt does not change.

These are the shares of gauges rejected, and unchecked, for their true level in the period after a rise. The first 100 fleets are drawn as above, with other seeds. The other 120 have periods of 10 to 30 minutes, and rises of only 20 to 60.

| Share of the path | Fleets as above | Short rises |
|---|---|---|
| None | 4.9%, 27% | 14%, 19% |
| 0.1 | 2.7%, 38% | |
| 0.15 | | 5.3%, 61% |
| 0.2 (chosen) | 1.4%, 52% | 4.0%, 72% |
| 0.25 | 1.1%, 58% | 3.0%, 80% |
| 0.6 | 2.5%, 77% | |

Too wide a forecast rejects a narrow range as well, which is why the last row is worse. During the rise, the chosen share takes the rejected from 3.2% to 1.4%.

**A wrong guess.** We first took the period from the sensor's own last gaps. But an imported history is sampled every ten minutes, so sensors that are only ever read passed for pushing ones, and [their calibration suffered](bugs/partial-flood-expects-wild-levels.md).
A district now needs a run of punctual readings.

**Cost.** More gauges are unchecked for a narrow range, during a gradual move and for two periods after it. A district stores nine more bytes. `PushingFleetsTest.fewAreRejectedInThePeriodAfterARise` is the test.

## One way within a period: not kept

**The problem.** Of the gauges that were still rejected, three in five had a forecast too wide for the range. Most others followed a false fall.

**The attempt.** Readings do measure the distance over a whole period. If the district went one way, each gauge has gone between none and all of that. Up to half of a widened forecast said so. These are the shares rejected, in 200 fleets each:

| Weight | After a short rise | During it | After any rise | After a crest |
|---|--:|--:|--:|--:|
| None | 3.4% | 3.4% | 1.4% | 2.3% |
| 0.35 | 1.1% | 1.0% | 0.7% | 2.3% |
| 0.5 | 0.8% | 0.7% | 0.5% | 2.8% |
| 0.7, with a bridge of 0.15 | 0.7% | 0.8% | 0.5% | 4.7% |

**Why it was taken out.** At 0.5 it failed `RampReadsTest`: a read no longer seemed to settle anything on a ramp that goes on.
`PushingFleetsTest.norInManyOtherFleets` is an expected failure. A crest, which falls as soon as it has risen, is a little worse. During a rise 74% are unchecked for a narrow range, where 62% were. The first test's limit is back at 3%, which its own fleets only just meet.

## In 0.5.0

Forecasts now allow for a rise's having ended before a gauge's own last reading, and for another pace since. `norInManyOtherFleets` passes. [The entry on confirmed turns](confirmed-turns.md#rises-among-gauges-that-push) has the figures.
