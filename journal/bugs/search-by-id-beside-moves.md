# A search by id called a saved sensor unknown, and gave up beside small moves

**Fixed.** The first broke promise 2. The second made over half of the searches for 1,000 ids incomplete on a healthy server.

**Found by** an independent check of the searches.

**Cause.** A slow registration is acknowledged before the directory ends its intent, so the directory says that the sensor "may be absent". The search kept that word for all its looks. If the sensor then moved by a metre, a look missed it, and it was called unknown.
And a search that missed one sensor threw away every row, and asked for all of them again. By then another had moved.

**Fix.** A sensor that may be absent is unknown only if the directory says the same of it before and after a look that missed it. No intent replaces another, so the sensor cannot have moved in between.
A sensor whose kind the server has not heard of was not looked for at all, and is never unknown either.

Rows of current shards are now kept, and a later look asks only for the rest. A row is kept for a second at most, since its label grows old: a search with `max_age_s=5` must not give a label from before a wait of 4 s.

**Tests.** `SearchByIdTest.aSensorWhoseRegistrationWasAcknowledgedIsNeverUnknown` and `staysCompleteThoughSomeOfItsSensorsMoveDuringEveryLook`.

**Cost.** One more request to the directory, for an id that is being registered or removed just then.

## Beside a paused server

The same check saw 503s from searches by id in the second after one of three servers was paused. A look-up that the local replica could not confirm went to the silent leader, and waited there for all of its 3 s.
The search now begins another look-up beside it every 0.7 s, and takes the first answer. That one finds the new leader, and asks the silent server last. Shortening the wait in `GroupReads` would have cut off slow reads of whole pages too.
The test is `SearchByIdTest.answersForNewIdsWhileAnyOneServerIsPaused`. A slow directory gets up to five look-ups in place of one.
