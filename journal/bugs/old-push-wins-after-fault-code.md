# A neighbours' fault code let an old push win

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/old_push_wins_after_fault_code.py`.
Sixty monitors sent a code, which was then declared. A delayed push replaced the later reading of a sound monitor among them.

**Cause.** The false storm cleared the models of its district. A reading with an empty model was taken for one from a wrong clock, which any push replaced.

**Fix.** The place in [the one rule of order](../reading-order.md) no longer rests on the model. A push that is waiting is shown before its model is cleared.

**Test.** `ReadingOrderTest.aReadingWhoseModelIsClearedIsNotReplacedByAnOlderPush`.
