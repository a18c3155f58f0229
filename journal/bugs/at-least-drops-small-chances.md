# `at_least` dropped the smallest chances, by an amount that had no bound

**Fixed.** "At least one of 5,000 gauges is in flood" was 0.0001 where the gauges' own stated chances add up to 0.39.

**Found by** an audit of the stated limits. It had been written down as a limit after [an earlier fix](../checking-the-new-searches.md).

**Cause.** No forecast is under 0.0001, even for 500 bikes in a dock of 20 places. Over a city that added up to 0.74, so the earlier fix took the ends of the scale as certain. But a rare flood has the same 0.0001, and nothing in a row tells the two apart.

| Option | A value that cannot occur | A rare match |
|---|---|---|
| Take the ends as stated | Up to 1 too high | Right |
| Take them as certain (0.5.0) | Right | Up to 1 too low |
| Carry the forecast from before it is clamped | Right | Too low again: the clamp is there because those tails are not calibrated. |
| Take them as stated, and give null if the other reading differs by over 0.05 (kept) | At most 0.05 too high, or null | Right, or null |

**Cost.** "At least one" among over 513 sensors at the floor is now null, which the earlier fix had wanted to avoid. An app can still read `counts`, or ask `top`. A group of ten taken bays has 0.001 in place of 0.0001.

**Test.** `EnoughMatchesTest.noFigureIsGivenThatTheEndsOfTheScaleDecide` and `theLeastChancesAreNotDropped`.
