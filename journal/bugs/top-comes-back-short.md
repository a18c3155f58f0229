# `top` skipped a match during a move or a write

**How it showed.** A check from outside found four answers of aa481e6 that lacked a nearer sensor which had just been verified; one was complete, with 5 of 6 rows.
Its record was not traced. Reading the code gave three ways to such an answer, and a test showed each. Which of them, or [the walk that stopped early](top-reject-below.md), was behind the four is not known.

| Cause | Fix |
|---|---|
| A shard finds little more than `limit` matches and then labels them. Readings that came between could rule out more than it had to spare. | A scope that stopped early and ends up short is found again, twice as large. |
| A sensor that got a new slot between the two steps, as by a change of attributes, was judged as retired, though it matched before and after. | Only a slot that was retired before the search began has lost its evidence. |
| `top` reads its shards at different moments, and ignored their movers. A sensor that moved into a shard which had been read was in no part. | It looks again, as listings and counts do (`MoveWatch`), and after five looks in doubt says that it is incomplete. |

A split cannot do it: the parent drops its half before the map says so, and names its successor.

**What failed first.** The first test of a move paused the coordinator, whose timers then gave up on the far shard. It failed with the fix too, so it now suspends it.

**Tests.** `WritesDuringTopTest` and `TopDuringMovesTest`. All seven cases fail without their fix.

**Attempts to break it.** An independent check split a kind on one real server, and moved a sensor 357 times among three corners of it, with new attributes each time. All 5,845 answers of `top` meanwhile were complete and had it once. No readings arrived, so the first cause was not tried.

**Cost.** A `top` whose look overlaps a move into its circle takes another look.
