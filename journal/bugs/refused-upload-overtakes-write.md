# A refused model left its ticket

**Found by** an independent check of writes, with `adb4a9b2:lab/bugs/writes/refused_upload_overtakes_write.py`.

**How it showed.** An upload got a 400. A good write with an earlier ticket was then refused as overtaken.

**Cause.** The ticket was recorded first, and only the shard checked the model.

**Fix.** `ModelWriter` checks a model against its kind before it records the ticket.

**Test.** `RefusedWritesTest.aModelThatIsRefusedOvertakesNoWrite`.

**Cost.** Each slice of uploads reads the metadata once more, and each model is decoded once more.
