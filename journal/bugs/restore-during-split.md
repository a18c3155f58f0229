# A restore renumbered a sealed range

**How it showed.** A client saw `seq` 1799136009414000, and then 1.

**Cause.** The parent renumbered the half that its child had already copied.

**Fix.** A shard with a sealed range passes the command over, and the restore repeats it until every shard has taken it whole. Skipping only the sealed slots would not do: a child that is copied later would
inherit the floor, and take its own command for a repeat.

**Test.** `RestoreDuringSplitTest`; three of its five moments fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which restores amid splits and faults, and watches each sensor's `seq`. None fell.

**Cost.** A restore waits for splits.
