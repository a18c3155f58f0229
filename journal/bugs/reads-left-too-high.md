# A spent sensor showed reads left, just after it was registered again

**How it showed.** An independent check's lead was that a spare's sensor, removed and registered again much later, may get a full budget. It does not: a tombstone never expires, and its debt starts at the registration.
But the test for that showed `reads_left` as 2, where no read was allowed for minutes.

**Cause.** Such a debt waits for the next tick in the log. Until then the figure took off all the time since the last tick, which in an idle shard is long. The ledger itself was right.

**Fix.** Nothing is taken off a debt that has yet to start.

**What failed first.** The first attempt passed.

**Test.** `SecondClusterTest.shouldCountItAsSpentHoweverLongAgoTheSensorWasRemoved` checks the figure, which failed before the fix, and the contacts, which did not.

**Checked.** On a spare of three real servers, an independent check removed 6 restored sensors while their gateway was held, took over, and registered them again 280 s later, three of them at another place. Each showed `reads_left` 0, and a search contacted none. The run was not repeated without the fix.

**Cost.** None.
