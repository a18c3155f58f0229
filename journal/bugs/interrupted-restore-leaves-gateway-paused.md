# An interrupted restore left a gateway paused

**How it showed.** It was an independent check's lead, and another check showed it on a real server. The restore of a cluster's own backup was killed after it had added a gateway. The next run exited with 0 and left it paused, in 2 runs of 3.

**Cause.** The gateway was added paused, and resumed by a second request. The next run did not lack it, and so left it alone.

**Fix.** A cluster's own gateways are added as they were, in one write. Their sensors come later, with their budgets spent.

**What failed first.** Nothing.

**Test.** `InterruptedRestoreTest.anOwnBackupsGatewayRunsThoughTheRestoreStoppedRightAfterAddingIt` fails without the fix.

When the check's script was run again, none of 3 stayed paused.

**Checked.** An independent check reran the script that showed it, on a real server. In 3 restores that were killed and run again, no gateway stayed paused.

**Cost.** None.
