# An empty replica counted as a survivor

**How it showed.** After a recovery from a new or damaged replica, answers were complete with 0 of 120 sensors, and `status` was healthy.

**Cause.** Only a shard with no replica at all counted as lost.

**Fix.** Every row of the directory is checked against the shards, so a sensor with no copy is named whatever the cause. A shard also counts as emptied if it had to be opened, or
if no survivor had ever caught up. If the directory was forced too, and so cannot name them all, answers stay incomplete until a restore or `restore --abandon`.

A server on a new disk also asks for the map again at once if its first call is dropped, since a recovery cannot start without one.

**Test.** `EmptySurvivorTest` and `LoneEmptySurvivorTest`; all four cases fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), in which some survivors are wiped or damaged. No complete answer lacked a sensor.

**Cost.** The operator must abandon a loss even where the emptied shard happened to have no sensors, if the directory was forced too.
