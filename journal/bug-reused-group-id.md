# A recovered map gave out a group's id again

**How it showed.** The next group never had a leader, since the survivor had an old replica with that id.

**Cause.** The lowest free id was taken, and a recovery turns the map back.

**Fix.** Ids go on from 1,000 times the [epoch](recovery-as-a-state.md). Replicas of lower ids that the map does not know are deleted once the recovery has ended.

**Test.** `ReusedGroupIdTest`, which fails without the fix.

**Cost.** Ids of 13 digits.
