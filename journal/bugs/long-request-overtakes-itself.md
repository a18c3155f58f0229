# A long request of pushes overtook itself when its sensor moved

**Found by** reading, and then staged in the simulation. One sensor sent 40 requests of 2,000 pushes in order, and was moved by a metre during each. 9,600 of the 80,000 lines in the feed were `late`. Nothing was lost, but a late push changes no label, so a watch showed no peak among them and did not say `skipped`.

**Cause.** A request goes to its shard in entries of 400. A shard turns a sensor's pushes away while it moves, and the request tries those again. But the entries behind were sent meanwhile, and were taken once the move had ended. The directory was also asked in parts of 1,000 ids, so two pushes of one sensor could get different rows. That second way was only read.

**Fix.** The entries of one try share the set of sensors that have had a push turned away, or were in an entry that failed. `PushQueues` holds back the later pushes of those sensors, so that the next try has them all in order. Each sensor is looked up once. No log entry applies differently, so this needs no cluster version.

Having watches say `skipped` for every late push would have raised an alarm for each upload of stored samples.

**Test.** `FeedLinesOfASensorTest.aLongRequestStaysInOrderThoughItsSensorMovesMeanwhile`, which goes by the feed's `late` marks.

**Cost.** Each push takes two more looks in hash tables, which was not measured. A push that is held back is sent twice, the first time as an empty one.
