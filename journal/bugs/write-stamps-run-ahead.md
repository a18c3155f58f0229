# Stamps ran ahead of the clock, and then stopped nothing

**How it showed.** An independent check, on one real server with no fault. After 7 s of over 500 pipelined writes a second, 35 of 40 later writes got a false 503. After 30 s more, an earlier write undid an acknowledged one, 6 times of 6. That breaks guarantee 4.

**Cause.** A write whose arrival is uncertain gets an odd millisecond of its own for [its stamp](../write-order.md), so over 500 a second ran ahead of the clock. A stamp over a minute ahead is taken for a wrong clock's, and ignored.
Only writes after a stall were uncertain, until [pipelined ones](pipelined-write-undoes-later.md) were too.

**Fix.** `Precedence.later`, which every write passes, waits until the clock has reached the write's stamp. So no saved stamp is ahead. A serial number in the stamp would need no wait, but changes the directory's rows.

**What failed first.** Nothing.

**Test.** `PrecedenceTest.shouldSaveNoStampAheadOfTheClockWhenManyUncertainWritesComeAtOnce` fails without the fix, on the false 503. It does not run the 30,000 writes that the loss needs.

**Checked.** The check ran the script again on a real server. None of 40 later writes was refused, and the earlier write got its 503 in 6 tries of 6. In 90 more races, during pipelined registrations, removals or refused writes, the later write always stayed.

**Cost.** A server takes at most 500 requests a second that are pipelined writes, or writes read after a stall. The check had sent up to 4,500 before. Others do not wait, and a bulk request counts once.
