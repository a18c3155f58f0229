# A step back leaves its dates to a sensor that is moving or being split off (open)

**Found** by an independent reading of the code. All six cases of `ReadingOrderTest.aStepOfTheClockTakesTheDateOfASensorThatIsLeaving` confirm it, and are expected to fail.

**How it shows.** The cluster's time steps back while a sensor is frozen, sealed or between two shards. The others lose their dates. This one keeps its own, and is too young by the step.

**Cause.** `Misdating.undate` changes only the sensors that its shard owns, and their next owner has a copy from before the step.

**What was tried.** This fix was drafted, but not finished or run. The shard undates all that it holds, without numbering a waiting push of a sensor that it does not own.
`Activate` brings a child the parent's count of steps, and a frozen sensor carries the time at which its shard was last undated.

**Cost.** None, since nothing has changed.
