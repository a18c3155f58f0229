# A lost shard held up pushes everywhere

**Found by** an independent check of the operator's tools, with `adb4a9b2:lab/bugs/operating/loss_blocks_pushes_elsewhere.py`.

**How it showed.** A push request with one unknown id got a 503 after 30 s, and a stream stopped behind it, until the loss was restored.

**Cause.** One flag stood both for "a restore is under way" and for "sensors are missing", and `PushWriter` waited on it.

**Fix.** A push waits only while a restore is under way. During a mere loss its line is refused at once.

**Test.** `MissingSensorsTest.aLossHoldsUpNoPushElsewhere`.
