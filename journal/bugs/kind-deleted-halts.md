# Deleting a kind could halt a server

**Showed.** A server halted if a kind's deletion reached its map between two lines of a shard's housekeeping.

**Cause.** `ShardMachine.tend` fetched the map to ask whether the kind exists, and again for its `max_age_s`, which throws for an unknown kind. Other threads replace the map.

**Fix.** It fetches the map once.

**Test.** `KindDeletedDuringHousekeepingTest` failed before the fix. It builds a shard with no surveys and a bare group, so an empty shard no longer asks its group anything,
and the server sets up the pooling of surveys.

**Attack.** An independent check made and deleted six kinds 554 times on three real servers, under 13,000 searches of them. No server halted or logged an error.

**Cost.** None.
