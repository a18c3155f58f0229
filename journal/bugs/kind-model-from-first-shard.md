# Backups and restores judged a kind's learning by its first shard alone

**Found by** reading, and then shown in the simulation.

**How it showed.** Only the sensors of a kind's last shard had readings. The kind was said to have no model, so a backup saved none, and a restore would have put its own in place of what that shard had learnt.

**Cause.** Only the shard at the first cell was asked.

**Fix.** The shards are asked in turn until one has a model. For a kind that has learnt nothing, that is one small read of each.

**Test.** `RestoreBesideSensorsTest.shouldFindWhatAKindHasLearntBeyondItsFirstShard`.
