# A replaced shard never got its kind's model

**How it showed.** Equal sensors got 0.54 in surviving shards and 0.59 in replaced ones, or the registry said that the kind had no model.

**Cause.** The shard was opened without one, and a restore asked only the first shard.

**Fix.** A recovery gives every shard of a kind the newest model that any has. If none has, a restore finds that and uploads the backup's.

**Test.** `LostKindModelTest`, which fails without the fix.

**Checked.** An independent check looked at every replica of every shard after 50 random recoveries. All had the kind's model.

**Cost.** None.
