# Groups served before a recovery had reconciled them

**How it showed.** Writes that were acknowledged during a recovery were undone, a sensor stayed frozen, or it got two owners and 56 contacts in an hour. A complete
listing had a sensor twice.

**Cause.** Nothing held writes or `complete` back between reviving the groups and comparing them. The comparison took equal versions for agreement, and never looked at a frozen copy.

**Fix.** [The recovery is a state in the map](../recovery-as-a-state.md). Partitions and shards themselves turn away what began before it. Duplicates and frozen copies are mended, and their
ledgers count as lost. A lost ledger earns nothing until the recovery ends, however long that is interrupted.

**Test.** `WritesDuringRecoveryTest`, `RebuiltDirectoryTest` (8 of 9 cases) and the second case of `RecoveredMoveTest` fail without the fix. `RecoveryStateTest` interrupts one.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which writes and moves sensors on every server all through each recovery. No acknowledged write was undone, and no sensor was listed twice. A kind's model [was not held back](recovery-during-restore.md).

**Cost.** Requests about sensors wait for the recovery, and get a 503 after 30 s.
