# One flapping bay inverted its neighbours' forecasts

**Found by** an independent check of labels: `lab/bugs/labels/flapping_bay_inverts_neighbours.py`.

**How it showed.** 100 bays pushed each change, and one more flipped every 15 minutes. After three weeks, the likelier side was wrong for about 70.

**Cause.** Pushes that keep to a period counted as fair samples, even if they never repeated a state. The sound bays' pushes seldom train, so the shard's network was fitted to the faulty one.

**Fix.** From cluster version 9 on, a punctual flip of a two-state sensor costs trust, and only a repeat earns it. A true sampler repeats at least about half of the time, which keeps its trust high.
There is still no limit on one sensor's share of the training.

**Test.** `UplinkSchedulesTest.aStateThatFlipsAtASteadyPaceIsNoSampleUnlessItOftenRepeats`.
