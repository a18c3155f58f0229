# An incomplete answer had a sensor at a place that it had left

**How it showed.** A tester read it from the code. In the simulation a shard was left with one replica, which had missed a sensor's move to a sound shard. Listings had the sensor unchecked at its old place,
inside `missing`, and not at its new one, outside (P9).

**Cause.** Of two rows with one id an answer kept the first, whether or not its shard was current.

**Fix.** The row of a shard that is not current gives way to that of one that is, in `top` too. A cursor names such a row, by its id and cell, among the movers that it has listed, so its format is the same.

**Test.** `StaleCopyTest` asks for one page and for many, with and without a circle, and for `top`. It failed without the fix.

**Checked.** Not yet.

**Cost.** A longer cursor in that case. `top` can still show the old place if the new one is not among its own shard's best.
