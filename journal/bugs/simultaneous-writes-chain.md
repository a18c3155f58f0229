# A run of simultaneous writes undid a much later one

**How it showed.** An independent check, on real servers, sent bursts of writes to one thing. 4 of 140 ended on a write that was sent 42 to 57 ms before the last acknowledged one, where guarantee 4 allows 40. A test then showed it with three writes.

**Cause.** Each write left [its own stamp](../write-order.md), even over a later one with which it counted as simultaneous. The next was compared only with that, so each step could go back another 40 ms.

**Fix.** A write leaves the stamp that it found if that is surely later than its own. For another server's stamp, that server is asked for its time, if the stamp seems under 5 s older than the write.

**What failed first.** The first attempt passed.

**Test.** `PrecedenceTest.shouldNotUndoAWriteByWayOfOneBetween` fails without the fix, for sensors and for the map, on one server and on two. In the check's script, none of 78 bursts went back more than 39 ms.

**Checked.** An independent check sent 66 runs of 30 or 60 writes, 4 or 10 ms apart, to one sensor or gateway through one of three real servers, 12 of them with the other two paused. The last acknowledged write was never undone by one sent more than 42 ms before it, by the sender's clock.

**What is left.** By reading: between servers the order is known only to the time that the question takes to arrive. And a write leaves its own stamp, as before, if the other server does not answer within 250 ms, or started with a clock over 5 s behind.

**Cost.** One call to another server, for a write that follows one of that server's to the same thing within 5 s; up to 250 ms if it has just fallen silent. One more field in the directory's entries.

**Outcome.** What was left did happen: with the last write's server paused, the first of three writes 33 ms apart undid the third. With [tickets](../write-tickets.md) a row's number never falls, and no
server is asked about it. The test is now in `ArrivalOrderTest`.
