# An old tombstone was trusted after a recovery

**How it showed.** 33 contacts in an hour, for a sensor that was imported again. The survivor knew of its removal, but not of its next life.

**Cause.** Only shards' ledgers were distrusted.

**Fix.** A tombstone whose last number is under the cluster's floor is a lost ledger, for a registration and for a restore alike.

**Test.** `OldTombstoneTest` and `RecoveredTombstoneTest`; all three cases fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which removes and registers docks around recoveries, and counts their contacts, as `RandomRestoresTest` does over whole hours. None passed its budget.

**Cost.** A sensor of an intact shard that is removed and registered again after a recovery also starts spent, once.
