# A declared fault code stayed a predicted match

**How it showed.** A dock's imported history ended in 888. The operator then made 888 a fault code, and the dock stayed a predicted
match for "at least 5 bikes". A dock that had been *read* as 888 turned unchecked, as it should, until the cluster's own backup was
restored and gave it its model back.

**Cause.** A shard judged only a sensor's last reading when its kind or capacity changed. The forecast rests on the last value in the
sensor's model, which an upload or a restore can set without any reading. An upload was checked against the kind's range, but not
against its fault codes or the sensor's capacity.

**Options.**

- Hide such a model when a search reads it. That needs no new rule in the log, but the next real reading would be learnt as a step
  from 888, and would spoil the sensor's habits.
- Drop the value whenever a state is built. A replica that replays an old log would then drop it at the change of the kind, while one
  that opens an old snapshot has learnt later readings on top of it. Their models would differ for good.
- Drop it at one entry of the log. This was chosen.

**Fix.** `KindSpec.judges_models` says that a shard judges a model's last value as it does a reading: at an upload, at an arrival,
and when the kind or the capacity changes. The sensor keeps its habits, and is unchecked until it is read. A shard of an earlier release
lacks the field, so its log applies as it did. Its first leader after the upgrade logs the kind again with the field set, and every
replica drops the impossible values there.

**Tests.** `ImpossibleModelValueTest` has the four ways in, and `RebuiltStateTest` now runs under the new rule as well.

## The neighbours stayed predicted matches

An independent check ran the original case on a real server, and it held, also after the restore. It then had several of 30 simulated docks answer 888 before that became a fault code.
The others were paused, and none had ever held over 3 bikes. These are the labels for "at least 15" after the change, and they were the same twelve minutes later:

| Docks that answer 888 | Predicted matches | Unchecked | Rejected |
|--:|--:|--:|--:|
| 0 | 0 | 0 | 30 |
| 1 | 0 | 1 | 29 |
| 3 | 0 | 30 | 0 |
| 8 | 22 | 8 | 0 |

The readings teach the district a storm. A change of the kind judges each sensor's own value, but keeps all that the sensors share. We did not measure how soon reads end the false storm where docks are not paused.

Clearing the district's moves is not enough, since it would also forget a real storm and reject its matches. So if the new kind refuses the last value of any sensor in a district that has moved,
every sensor in the shard's moved districts turns unchecked until it is read (`FalseStorms`). All those districts count, because news of a move spreads between them.
The rule goes by the stored courses. The published outlook would have been narrower, but it can differ between a replica that learnt the readings and one that opened a snapshot.

If every faulty sensor has since sent a true value, nothing shows that the storm was false, and only those true readings end it. `FaultCodeStormTest` has the case, and one where a storm must be kept.
