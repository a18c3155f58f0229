# The cluster was healthy between the moves of a drain

**Found by** an independent check at full size, four times in one drain, once with 287 replicas still to move.

**Cause.** Only a few moves are in the metadata at a time. When all of them ended before the next round, `status` saw nothing moving.

**Fix.** A group that still has a place on a draining server counts as moving.

**Test.** `SurvivalTest.shouldNotBeHealthyBetweenTheMovesOfADrain`

**Cost.** A drain that cannot finish keeps the cluster `degraded`, and `status` says what it lacks.
