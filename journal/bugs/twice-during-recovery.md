# A listing during a forced recovery had sensors twice

**How it showed.** [An independent check](../promise-check.md) of real servers got 5,539 rows for 5,527 ids, in a listing that began while `servers recover` ran (P8). Its pages were incomplete, and named the whole area.

**Cause.** A shard that goes on from a lagging replica still holds the sensors that had left it, until the recovery reconciles them. It confirms its reads and names no movers, so a search looked for no repeats.

**Fix.** While its map is recovering, a search takes a forced shard's part as it takes one that is not current: [such a row gives way](stale-copy-hides-current.md) to another with its id. The state is in the map, so this holds after an interrupted recovery too, and a forced shard already refuses a search whose map is older.

**Test.** `RecoveredMoveTest.shouldListNoSensorTwiceInAnIncompleteAnswerEither` lists every 20 ms of a recovery: in one page, in several, and in a circle. Each case had the sensor twice without the fix.

**Checked.** An independent check lost two of five real servers while a third lagged behind 800 moves of 3,000 sensors, and again behind 3,000 moves of 12,000, with that recovery interrupted and run again. None of over 1,400 listings and `top` searches before, during and after them had a sensor twice. The second script on the code before the fix had sensors twice in 59 listings.

**Cost.** Until the recovery ends, a listing of over 10,000 leaves out the forced shards, and a shorter one takes a second look. A count can still be too high by such sensors; they are inside `missing`.
