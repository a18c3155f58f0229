# After a stall, a write that changed nothing was undone

**How it showed.** [An independent check](../promise-check.md), in run 16, once in 51,563 cases. A server woke from a pause and removed a sensor. Another took a `PUT` whose client hung up. The first removed the sensor again, with a 200, and it then existed.
Aimed at, that happened 31 times in 534 after a pause of 0.85 s, and never in 438 without. It breaks guarantee 4.

**Cause.** A write that changed nothing, and found [a later stamp](../write-order.md), was acknowledged without a stamp of its own, since the later one would keep earlier writes out.
But "later" means only that it may be later: after a stall, with a slow reply about its age, or by wall clocks. That is safe for refusing, and not for acknowledging. Here the stamp was older than the `PUT`, which had read it and so committed.

**Fix.** Such a write is refused like any other that is overtaken, for sensors and for the map. So every acknowledged write leaves its own stamp.

**What failed first.** Nothing.

**Test.** `PrecedenceTest.shouldKeepARemovalThatChangesNothingAfterAStall`, for a sensor and for a key. Both fail without the fix.

**Checked.** The check reran its script on three real servers. After the pause, none of 409 acknowledged removals was undone, and 730 got a 503. With no pause, none of 963 was undone or refused.
Repeated imports of 30,000 unchanged sensors still ended: alone, two at once, and beside a program that put the same rows 20 to 40 times a second (9 and 45 s; 15 s before the fix).
An independent check did the same to keys, gateways, kinds and settings on three real servers. After the pause, none of 232 acknowledged writes was undone, and 675 got a 503, among them all 36 to the settings; with no pause, none of 377 was undone or refused. On aa481e6 that script saw 61 of 412 undone, all of them keys or gateways; and on the new code, 2 of 180 equal writes from three callers at once got a 503.

**Cost.** A slow write that changes nothing gets a 503, and not a 200, if another write to the same thing may have come after it. The clients and commands repeat it.
