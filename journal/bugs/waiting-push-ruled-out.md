# A waiting push could be dropped with no line

**Found by.** Reading the callers that clear a sensor's model, while we gave `index.shard` one way to change a sensor.

**How it showed.** A dock pushed 99 during a read, so the push was acknowledged and waited for its number. Its capacity was then lowered to 5, or 99 was declared a fault code. The feed never had the 99.

**Cause.** Only the model holds a waiting value. Each caller had to tell the feed before clearing that, and these two did not.

**Fix.** `SensorChanges` is now the one way to change what a sensor has said, and makes both its lines and its note for watches. From cluster version 11, clearing a model goes through it by itself, whoever the caller is. A new description of a kind rebuilds the state with no feed, so it first ends the waits of the values that it refuses.

**Cost.** None that we measured.

**Test.** `FeedLinesOfASensorTest.soIsOneThatASmallerCapacityOrANewFaultCodeRulesOut`.
