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
