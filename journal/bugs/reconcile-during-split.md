# A half that was split off during a recovery was skipped

**How it showed.** Removed sensors stayed in answers, and moved ones were listed twice.

**Cause.** The shards were listed once, and splits went on.

**Fix.** [No split begins during a recovery](../recovery-as-a-state.md), and the comparison waits for those under way.

**Test.** `ReconcileDuringSplitTest`; two of its four moments fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which asks for splits before and during each recovery, and compares the registry with every server's answer afterwards. They always agreed.

**Cost.** A shard that is too large waits for the recovery.
