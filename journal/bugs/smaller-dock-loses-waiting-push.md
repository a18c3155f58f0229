# An impossible reading took a waiting push with it

**How it showed.** An independent check of writes found it on real servers, with `adb4a9b2:lab/bugs/writes/smaller_dock_loses_waiting_push.py`.
A dock that was read as 40 pushed 8 during a read. Its capacity was lowered to 10, and it was left with no reading for good. By the code, a small move to another shard with a lower capacity did the same.

**Cause.** A waiting push is held only as the last value of the model, which was cleared with the reading.

**Fix.** `ImpossibleValues` puts back a later value that is still possible. A change of capacity, a change of kind and an arrival from another shard all go through it.

**Test.** `ReadingOrderTest.aWaitingPushOutlastsAReadingThatTurnsImpossible`.
