# A cluster restored in a storm rejected true matches

**How it showed.** One independent check saw chances change across a restore, and a second traced it, on real servers. All of 300 air monitors rose sevenfold, and a third were read. The cluster then matched all 300, also after a restart.
One restored from its backup rejected 198 at under 1%, in a complete answer, and could read none for 260 s.

**Cause.** What neighbours have shown of a move is kept by the shard, and a backup has only each sensor's own model. The restored shard was calm, and trusted readings from before the storm.

**Fix.** A backup marks each sensor whose forecast follows such a move, with `model_outdated`. Once restored, it keeps its model and reading, but has no evidence until it is read or gets a newer model.

| Option | Verdict |
|---|---|
| Put the shards' state in the backup | The new cluster has other shards and districts. |
| Distrust every restored sensor | Would also cover what is left below, but every restore of a fresh backup would read the whole city again. |
| Drop the marked models' recent readings | Changes a model that was acknowledged. |
| **Mark them** | Built |

**Test.** `RestoreInAStormTest` rejects 40 true matches of 60 without the fix, and has a calm backup that must forecast at once. The check's script now has 300 unchecked in the storm, and 300 rightly rejected in its calm control.

**Checked.** An independent check ran the script twice on real servers. Once the restored cluster had all 300 unchecked. In the other run the old cluster had itself missed the storm, so its backup marked nobody, and both rejected 198 true matches; 3 of 18 more kinds missed such a storm too.

**What is left.** A backup of 0.1.0 has no mark, nor has one from just before a storm; both are trusted [until sensors may be read](restored-sensors-never-patrolled.md), as by any shard that cannot read. What a kind has learnt is saved from its first shard alone, so a district that is livelier than that shard must be learnt again.

**Cost.** After a restore of a backup taken in a storm, the sensors of its districts are unchecked until they are read. One more field in a shard's rows.

## A kind with no trained model

**How it showed.** The check saw a restore make 151 of 300 sure chances wrong, for docks that answered at random. The old cluster had 63 of 133 wrong. A simulation of 1,000 sensors repeated it, also for ones that are merely ten times as lively as usual.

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

**Checked.** An independent check restored one such kind into a new real server, which then offered the same learnt bytes, and only with `learnt=true`. A backup with a trained model replaced it, and restoring the first again left the trained one. The restored chances were not measured.

**Cost.** One more model in a backup for each such kind, and one more bit in a kind's model. A spell of wild weather stays in the network until readings teach otherwise. A new cluster is as sure as ever of a kind that it has not yet read twice.

## A kind with a trained model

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

**Cause.** A backup had a trained model as it was uploaded, without the learning and the weather that had corrected it since.

**Fix.** A backup holds both: the uploaded bytes, and the first shard's network with its spread of weather, as for a kind with no trained model. They are wrapped in one model, so no command, message or backup format changed.
A shard that is given it forecasts with the second, and `GET /v1/kinds/{kind}/model` still gives the first, byte for byte. A restore also puts it over the same upload, if that has learnt nothing yet, as after an import of the same history.

| Option | Verdict |
|---|---|
| The learnt network in place of the upload | Loses a model that was acknowledged. |
| Two uploads, one after the other | The second would need a new kind of log entry, and a restore could stop between them. |
| **One model that holds both** | Built |

Such a simulation, run once, with air added. The last column is three hours after the sensors have calmed down again.

| Sensors, and time since the upload | Expected after a restart | Restored, before | Now | Sure and wrong after a restart | Restored, before | Now | Expected when calm: old cluster, restored |
|---|--:|--:|--:|--:|--:|--:|--:|
| Usual bays, 10 h | 207 | 196 | 207 | 5 | 4 | 4 | 56, 58 |
| Usual docks, 10 h | 31 | 31 | 32 | 1 | 1 | 1 | 26, 25 |
| Lively bays, 1 h | 304 | 92 | 309 | 0 | 92 | 0 | 57, 95 |
| Lively bays, 10 h | 356 | 245 | 357 | 0 | 25 | 0 | 57, 99 |
| Lively docks, 1 h | 90 | 31 | 92 | 9 | 45 | 6 | 22, 25 |
| Lively docks, 10 h | 92 | 40 | 93 | 8 | 38 | 8 | 21, 25 |
| Lively air, 1 h | 42 | 6 | 44 | 3 | 25 | 1 | 4, 6 |
| Lively air, 10 h | 34 | 10 | 34 | 1 | 11 | 0 | 2, 3 |

**Test.** `TrainedKindRestoreTest`: without the fix the old cluster expects 4.1 of 45 forecasts to be wrong, and the restored one 2.1. `LearntKindBackupTest` takes such a model through the commands, and `LearntKindTest` damages one.

**Checked.** (A kind with a trained model.) An independent check trained air, docks and bays, 300 of each, on a real server, took about 850 livelier readings, and restored a backup into a new cluster. The upload and the learnt model were the same byte for byte after that, a second restore, a kill, splits, and a restore over the same upload, and 15 damaged or foreign models got a 400. Of the air forecasts the old cluster expected 33 to be wrong, the restored one 38 to 46 as they aged, and the upload alone 8; the bays were marked, and unchecked.

**Cost.** A trained model takes twice its 22 to 35 kB in a backup, and in the shards that are restored from it. A lively spell that ends after the restore leaves forecasts too unsure for some hours, which costs reads: see the last column.
A cluster that has another trained model, or has already learnt from readings under the same one, keeps its own. A backup of 0.1.0 has only the upload.
