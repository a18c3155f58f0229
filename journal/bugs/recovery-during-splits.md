# A survivor that had missed part of a split corrupted the map

**How it showed.** A shard got a range that ended before it began, and queries then halted servers; or a new shard was opened empty; or sensors were counted twice.

**Cause.** The controller went on splitting revived shards before they had been cut back, and the cutting back replayed a split's steps without reading the replies.

**Fix.** No split is planned or prepared [during a recovery](../recovery-as-a-state.md). A split that touches a forced group is ended in the map. Each shard is then sealed at exactly its
range, its sealed sensors go to the shard that lacks them, and the ranges are checked. A recovery also untangles a map that an older release left so.

**Test.** `RecoveryDuringSplitsTest`; all three cases fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), in which survivors miss splits and parts of them. No sensor was lost or listed twice, but [a planned split held one recovery up](recovery-waits-for-planned-split.md).

**Cost.** Sensors that are moved this way lose their last reading, and their ledgers count as spent.
