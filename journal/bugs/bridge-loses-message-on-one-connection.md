# A message was lost when the bridge's second connection died in silence

**How it showed.** An independent check of devices dropped the packets of only the live connection. A bay said that it was taken, and stayed a predicted match for a free bay.

**Cause.** The durable copy gave no doubt while the live connection was believed to be up, and that belief lasts 10 s too long.

**Fix.** A copy with no twin leaves a doubt once the live connection has answered two pings, or has ended. See [the decision](../one-exit-for-a-message.md).

**Test.** `IntakeTest.atRestEachSensorShowsItsLastMessageOrIsUnchecked`. The finder's script holds.

**Cost.** Messages behind such a copy wait with it, for at most 10 s.
