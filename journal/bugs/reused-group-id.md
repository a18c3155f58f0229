# A recovered map gave out a group's id again

**How it showed.** The next group never had a leader, since the survivor had an old replica with that id.

**Cause.** The lowest free id was taken, and a recovery turns the map back.

**Fix.** Ids go on from 1,000 times the [epoch](../recovery-as-a-state.md). Replicas of lower ids that the map does not know are deleted once the recovery has ended.

**Test.** `ReusedGroupIdTest`, which fails without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which splits in the history that is lost and in the one that goes on, and brings the lost servers back. Every group got three copies.

**Cost.** Ids of 13 digits.
