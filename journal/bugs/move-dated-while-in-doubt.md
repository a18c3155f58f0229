# A move just after a step of the clock was dated 5 s ahead

**Found** by an independent check of requests' records, with `adb4a9b2:lab/bugs/writes/move_dated_while_in_doubt.py`.

**How it showed.** One server of three had its clock stepped back by 0.1 s. The docks that it moved in the next moment lost their next push, which was acknowledged, and stayed verified against it.

**Cause.** Until another server has answered, a server takes a step back for a suspend of 5 s, and adds that to its time. Reads and pushes wait meanwhile, but a move was dated by that time. A push from before that date passed for one from the former place.

**Fix.** Sensors are placed only once the leap has been judged. Leaving the doubted time out was ruled out: after a real suspend the move would be dated too early, and samples from the former place would count.

**Cost.** After a leap of a server's clock, its registrations wait until another server answers, usually for about 200 ms.

**Test.** `MoveUnderSmallErrorTest.shouldNotDateAMoveByAClockThatHasJustLeapt` failed before the fix.
