# A push for a sensor that is moving to a stuck shard waits 30 s

**Found** while fixing the same wait for other pushes to a group without a majority, which are now refused within 2 s.

**How it showed.** A sensor is being moved to a shard that has lost two of its three servers. A push for it is refused after 33 s. The refusal lists several possible causes, and names no server.

**Cause.** `PushWriter.homeless` tries to finish the move, and discards the failure. So the lack of a majority means "try again" until the request's deadline.

**Fix.** That step hands the lack of a majority to its pushes, as the look-up in the directory does. Pushes are first sorted by the shards that their sensors leave and join, so that a stuck shard fails no others.

**Test.** `PushDuringStuckMoveTest`, which moves the sensor by changing its kind.
