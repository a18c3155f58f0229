# A recovery's survivor kept a seat beyond its log

**How it showed.** After a recovery from a replica that had just been given a new seat and had not caught up, that server was never taken back once it had been dropped.

**Cause.** A seat's id is the index of the entry that added it, and a later seat must have a higher one. The recovery cut the log below that id.

**Fix.** The survivor's seat is at most the index of the takeover. For a folder that an earlier release left so, a complete replica whose seat is beyond its log takes whatever seat it is offered.

**Test.** `RecoveredSeatTest` failed before. Its second case opens such a folder.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which restarts, drops and recovers survivors a second time. Every group got three copies. No case was aimed at the seat itself.

**Cost.** None.
