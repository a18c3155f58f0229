# One wild reading moved every neighbour's `expected`

**Found by** an independent check of labels.

**How it showed.** In 200 random fleets that push together, a reading of 400 m that opened a round gave all other gauges about 0.68 of being over 5 m. All were expected over 1 m off.

**Cause.** The wilder a reading is, the worse calm explains it, and no hypothesis stood for a faulty sensor. And `expected` was a mean, which even a small chance of a vast move sways.

**Fix.** Moves that no second reading has shown get at most 0.3 of a forecast. In `expected`, a continuous value's tails are cut at six widths of its middle third. Those fleets now give 0.21, which is unchecked, and none is expected 1 m off. Two wild sensors that agree still pass for a move.

**Cost.** `expected` is no longer the exact mean of a very skewed forecast. Sentinels are priced as before.

**Test.** `PushingFleetsTest.oneWildReadingLeavesTheOthersExpectedAtTheirOwnLevel`.

**Since 0.5.0,** [one rule for every turn](../confirmed-turns.md) has taken the place of this limit on forecasts.
