# A sensor's second move hid its first from a search

**How it showed.** An independent check read it from the code; 4,660 complete answers amid such moves on real servers were exact. In the simulation, with a part held up after it had chosen its change, two parts listed one sensor and neither
named it as a mover. In another order no part listed it, and none raised a doubt. Either answer would have been complete.

**Cause.** A part shows the table as of one change, and reads the shard's movers afterwards: several turns later, if its scope is over 4,096. The shard kept only each sensor's last step.
A move out of the area, or a new freeze, replaced the step that the search needed.

**Fix.** A shard keeps every arrival and departure for its ten seconds. Only a freeze is ended by the next step. A snapshot has them in the list that it had, in order.

**Test.** `QuickMovesTest` makes the parts itself, from a simulated server's replicas. Both cases failed without the fix.

**Checked.** An independent check moved 3,000 sensors, and then 20,000, again and again among four shards on three real servers, beside 6,000 that stood still. The first run had 21 short pauses of a server.
All 631 complete counts and 349 complete listings were exact. The bug had never shown on real servers, so this shows only that the fix did no harm there.

**Cost.** Many moves of one sensor take the memory, and the room in replies, of as many moves of different ones.
