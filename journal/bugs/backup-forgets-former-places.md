# A backup does not hold where a sensor was before

**How it showed.** An independent check, on real servers, moved 33 docks in several ways and restored a backup into a new cluster. 24 stayed unchecked, and 9 matched on their stored sample from before.
Those had either been removed when the backup was taken, and were registered elsewhere after the restore, or had moved 8.9 m before it and 8.9 m after it.

**Cause.** A backup has [the time of a move](stored-sample-follows-move.md), but not the place where small moves began, and nothing of removed ids. To the new cluster such an id is a new sensor.

**What was tried.** No fix was, for lack of time. The first needs one more field in the backup, and the second a new kind of line.
To take no sample from before a sensor's registration would close the second, but would leave every new sensor unchecked until its next sample.

**Test.** `ForgottenMoveTest.shouldAddUpSmallMovesAcrossARestore` and `shouldTakeNoSampleFromBeforeARemovalAfterARestore` are expected to fail.

## Outcome

Closed, and both tests are now ordinary ones.

**Small moves.** A backup has a sensor's whole `Stay`, as `moved_at` and `small_moves`.

**Removed ids.** A line for each removed id was the obvious fix, and was not built. It would make every backup carry every id that was ever removed, and it would still miss an id that was registered, sampled and moved
*after* the backup. The real cause is that a restored cluster took "I have no row for this id" to mean "this id has no past". It already knew better for budgets: such an id starts with a lost ledger. Now an id with a lost ledger also takes no sample from
before the last restore or recovery. That is narrower than the rule that was rejected above, since it ends at the restore and not at the registration. A sensor that is registered a day later loses nothing.

The date goes in the column that dates a move until the first reading. A `Stay` would have cost 130 bytes beside a slot's 440, for every later sensor of any cluster that was ever restored. Once a reading has come, older samples are refused because they are older.

**Cost.** A sensor that is registered just after a restore is unchecked until its device has taken a new sample. Its first read waits 260 s in any case. A history that ends before the restore gives it habits, but no reading.

**Tests.** `ForgottenMoveTest`, with a new case for an id that the backup never knew, and `BackupFilesTest.smallMovesAddUpAcrossABackup`.

## An independent check

**Resuming the gateways undid the fix.** A real server restored a backup behind a paused gateway. Ids that the backup lacked were then registered at a new place, and the gateway was resumed, which is the usual order. Every device held a sample from before the restore.
Four of five such ids took that sample as their reading, and were predicted matches at 0.95 or more. The fifth had since moved by 2 m, which gave it a `Stay`. A sensor whose move was in the backup held, and so did small moves that added up across it.

**Cause.** The date was kept in the reading's column, and resuming a gateway makes every budget count as spent. That step also cleared the column of each sensor without a reading. So did a second restore, and a forced recovery. The earlier tests registered the id last.

**Fix.** That step now keeps the date. A new field in its log entry says so, and older entries are applied as before. `ForgottenMoveTest` has both paths, which failed before. A `Stay` for each such sensor would also have worked, at the cost in memory given above.

**Left.** An id that is registered in the new cluster *before* the restore takes its device's stored sample, even if the backup shows that it has moved. It does the same in a new cluster that is never restored. To avoid that, restore first and import afterwards.

### Ids that were registered before the restore

That was closed next. A restore passed over a registered sensor, and so threw away what the backup knew of its move. It now sends such a sensor through the directory again, unchanged, with the time until which it was elsewhere.
The shard notes that in the sensor's `Stay`, and forgets a reading from before it.

| The backup shows | No sample counts from before |
|---|---|
| The same place and kind, and a move | That move |
| Another place or kind, and this cluster has seen no move of the sensor | The restore, since nothing else bounds the move |
| Nothing that this cluster does not know | Nothing is written, so a second restore changes no version |

Giving every unread sensor the date of the restore would have been less code. But it misses a sensor that has taken the old sample already, which half of the four new cases in `ForgottenMoveTest` do. All four failed before.
On a real server, two docks that matched on a push from their former place now stay unchecked.

An id that is registered before the restore, and is not in the backup, [was closed last](former-place-matches-after-restore.md).
