# A recovery that lost a move lost the whole sensor

**How it showed.** A sensor moved to a shard that then went on from a lagging replica. It was gone, with its model, under `complete: true`.

**Cause.** The old shard had let it go, and the comparison walked only what shards held.

**Fix.** A shard keeps the last 1 MiB of sensors that moved out, whole. A recovery brings such a sensor back at its old place, and names it. Beyond that bound it is named as
missing, and answers are incomplete. At first these copies were also used when the new shard was lost whole. A random test showed sensors going back to places that they had left
long before, which a restore would then not have replaced; those are now named as missing.

**Test.** `RecoveredMoveTest`; both cases fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which loses moves. Every sensor was in a state that it had been given, or was counted as missing. It did not look at models.

**Cost.** Up to 1 MiB in each shard's snapshot, and a few times that of heap, once sensors have moved out of it.
