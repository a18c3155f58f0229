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

**What is left.** A backup of 0.1.0 has no mark, nor has one from just before a storm; both are trusted for `max_age_s`, as by any shard that cannot read. A backup also lacks what a shard has learnt of its kind since the last upload, so a kind
with no trained model starts again as a new one does. The tester saw that make 151 of 300 sure chances wrong, for docks that answered at random. The old cluster had 63 of 133 wrong. A simulation of 48 such docks did not repeat it, so it has no test, and no fix was tried.

**Cost.** After a restore of a backup taken in a storm, the sensors of its districts are unchecked until they are read. One more field in a shard's rows.
