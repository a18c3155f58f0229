# A lone server could restart and never elect itself

**How it showed.** The burn, seed 10003261. A lone server crashed and started again. Its map then said "electing a leader" for five minutes, until the next restart, and nothing was answered.

**Cause.** A lone voter stands only once its own writes are on the disk. It went by its loop's copy of the log's progress, which is renewed only while some task waits for the disk. That start had found the last segment full,
so the log asked the group for a checkpoint just as it opened. Nothing waited for that write, and no other group on the loop wrote.

**Fix.** It asks the log itself. The only other user of that answer could at worst drop a message that it might have sent.

**Test.** `LoneRestartTest` failed at its 35th restart before the fix.

**Checked.** An independent check killed and started a real lone server 8 times, and it was healthy within about 3 s each time. No start was aimed at a full segment, so that says little about the fix.

**Cost.** None.
