# An incomplete answer had a sensor at a place that it had left

**How it showed.** An independent check read it from the code. In the simulation a shard was left with one replica, which had missed a sensor's move to a sound shard. Listings had the sensor unchecked at its old place,
inside `missing`, and not at its new one, outside (P9).

**Cause.** Of two rows with one id an answer kept the first, whether or not its shard was current.

**Fix.** The row of a shard that is not current gives way to that of one that is, in `top` too. A cursor names such a row, by its id and cell, among the movers that it has listed, so its format is the same.

**Test.** `StaleCopyTest` asks for one page and for many, with and without a circle, and for `top`. It failed without the fix.

**Checked.** On five real servers, an independent check moved 1,500 of 3,000 sensors past a paused server, and then killed two others, so that 8 of 11 shards were not current. Six listings, of a box and a circle in 1 to 31 pages, each had 2,667 rows and no id twice.
In four, all 1,144 sensors that the other servers had listed were at their new places. In the two paged circles 47 of those were at old ones, and in `top` up to 18. The 47 had probably moved to a shard that was not current either, but that was not confirmed.

**Cost.** A longer cursor in that case.

**The rest, fixed later.** `top` still showed the old place if the sensor was not among its new shard's best, as when it had been read there and did not match. That shard may not even have been asked.
Now an incomplete `top` with rows from a replica that is not current asks every other shard of the area for those ids, and drops the rows that a current shard holds.
That costs such an answer one more round, and it may come back with fewer rows than its limit. Leaving out all such rows would have been simpler, but they are all that a cut-off server can offer.
A sensor that has left the area altogether is still shown, unchecked, as in a listing. `StaleCopyTest.aTopDoesNotHaveItAtItsOldPlace` was the expected failure.
