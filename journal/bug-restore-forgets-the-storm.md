# A cluster restored in a storm rejected true matches

**How it showed.** One tester saw chances change across a restore, and a second traced it, on real servers. All of 300 air monitors rose sevenfold, and a third were read. The cluster then matched all 300, also after a restart.
One restored from its backup rejected 198 at under 1%, in a complete answer, and could read none for 260 s.

**Cause.** What neighbours have shown of a move is kept by the shard, and a backup has only each sensor's own model. The restored shard was calm, and trusted readings from before the storm.

**Fix.** A backup marks each sensor whose forecast follows such a move, with `model_outdated`. Once restored, it keeps its model and reading, but has no evidence until it is read or gets a newer model.

| Option | Verdict |
|---|---|
| Put the shards' state in the backup | The new cluster has other shards and districts. |
| Distrust every restored sensor | Would also cover what is left below, but every restore of a fresh backup would read the whole city again. |
| Drop the marked models' recent readings | Changes a model that was acknowledged. |
| **Mark them** | Built |

**Test.** `RestoreInAStormTest` rejects 40 true matches of 60 without the fix, and has a calm backup that must forecast at once. The tester's script now has 300 unchecked in the storm, and 300 rightly rejected in its calm control.

**Checked.** A tester ran the script twice on real servers. Once the restored cluster had all 300 unchecked. In the other run the old cluster had itself missed the storm, so its backup marked nobody, and both rejected 198 true matches; 3 of 18 more kinds missed such a storm too.

**What is left.** A backup of 0.1.0 has no mark, nor has one from just before a storm; both are trusted for `max_age_s`, as by any shard that cannot read. A kind that has a trained model goes back to that, and loses what its shards have learnt since, which is [an open bug](#a-kind-with-a-trained-model).

**Cost.** After a restore of a backup taken in a storm, the sensors of its districts are unchecked until they are read. One more field in a shard's rows.

## A kind with no trained model

**How it showed.** The tester saw a restore make 151 of 300 sure chances wrong, for docks that answered at random. The old cluster had 63 of 133 wrong. A simulation of 1,000 sensors repeated it, also for ones that are merely ten times as lively as usual.

**Cause.** A backup had only a kind's uploaded model. With none, the new cluster began with an untrained network, and none of the weather that had made up for that.

**Fix.** For such a kind, a backup takes the network of its first shard, with the shard's spread of weather added to its biases if that widens forecasts. It is marked as learnt, so `import --history` still trains a model, and a restore puts a trained one over it.
Only `GET /v1/kinds/{kind}/model?learnt=true` shows it.

**What failed first.** The network alone, which can be surer than none. These are the errors that 1,000 forecasts expected of themselves:

| Sensors, and the old cluster's age | Real errors, about | After a restart | Restored | With the network | And the spread |
|---|--:|--:|--:|--:|--:|
| Lively bays, 1 h | 325 | 307 | 159 | 210 | 311 |
| Lively docks, 10 min | 85 | 101 | 56 | 37 | 102 |
| Random docks, 10 h | 510 | 447 | 246 | 445 | 448 |
| Random air, 1 h | 490 | 322 | 233 | 97 | 330 |

Marking every sensor of such a kind was not tried: each restore would read them all again.

**Test.** `LearntKindTest` compares the forecasts with and without the model. `LearntKindModelTest` fails unless a shard offers it, and `LearntKindBackupTest` takes it through the commands.

**Checked.** A tester restored one such kind into a new real server, which then offered the same learnt bytes, and only with `learnt=true`. A backup with a trained model replaced it, and restoring the first again left the trained one. The restored chances were not measured.

**Cost.** One more model in a backup for each such kind, and one more bit in a kind's model. A spell of wild weather stays in the network until readings teach otherwise. A new cluster is as sure as ever of a kind that it has not yet read twice.

## A kind with a trained model

This is open.

**How it showed.** Reading the code, and then a simulation of 1,000 sensors whose kind was trained on one day. If they go on as in that day, a restore changes little.
If they have become ten times as lively, the restored forecasts are far too sure. "Sure and wrong" counts those that gave under 5% to what was true.

| Sensors, and time since the upload | Real errors, about | Expected after a restart | Expected once restored | Sure and wrong after a restart | Once restored |
|---|--:|--:|--:|--:|--:|
| Usual bays, 10 h | 210 | 207 | 196 | 5 | 4 |
| Usual docks, 10 h | 30 | 31 | 31 | 1 | 1 |
| Lively bays, 1 h | 370 | 304 | 92 | 0 | 92 |
| Lively bays, 10 h | 425 | 356 | 245 | 0 | 25 |
| Lively docks, 1 h | 95 | 90 | 31 | 9 | 45 |
| Lively docks, 10 h | 105 | 92 | 40 | 8 | 38 |

That simulation had the forecaster alone, without a backup's marks. The test has whole servers, and there a backup marks none.

**Cause.** A backup has a trained model as it was uploaded, without the learning and the weather that have corrected it since.

**What was tried.** No fix. Saving the learnt network in its place would mark the kind as untrained, so a backup would need both.

**Test.** `TrainedKindRestoreTest` is expected to fail. Of 45 forecasts, the old cluster expects 4.1 to be wrong, and the restored one 2.1.
