# A step back left its dates to a sensor that was moving or being split off

**Found** by an independent reading of the code, and confirmed by seeded tests.

**How it showed.** The cluster's time stepped back while a sensor was frozen, sealed or between two shards. The others lost their dates. This one kept its own, and was too young by the step.
After a step forward, an earlier push could replace its read.

**Cause.** `Misdating` changed only the sensors that its shard owned, and their next owner had a copy from before the step.

**Fix.** From cluster version 9, a shard allows for a step in all that it holds, and keeps totals of its steps (`ClockSteps`).

- A waiting push of a sensor that it does not own is marked as outdated, since only the next owner may give out a number.
- `Activate` brings a split's child its parent's totals. The child allows for those that its image lacks.
- A frozen sensor carries the time of its shard's last step. A shard that has had a later one in the last 15 minutes allows for that in the newcomer.

**Left.** A step that only the old shard ever finds, between the freeze and the arrival, does not reach a sensor that moves by under 10 m into another shard. The new shard's own sensors then keep their dates too: see [the steps that leave no trace](ages-after-wrong-clocks.md).

**Cost.** A sensor that moves by under 10 m into a shard that alone has dropped its dates in the last 15 minutes is unchecked until its next value. A shard stores up to 30 bytes more.

**Tests.** The six cases of `ReadingOrderTest.aStepOfTheClockTakesTheDateOfASensorThatIsLeaving`, which were expected to fail, and `LeaversAndStepsTest`.
