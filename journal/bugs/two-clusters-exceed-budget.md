# Two clusters spent one sensor's budget

**Found by** an independent check of recovery.

**How it showed.** The old cluster ran beside the recovered one, and a gateway that restarted obeyed it again. One sensor had 31 contacts in 38 minutes. `lab/bugs/recovery/two_clusters_exceed_budget.py` shows it.

**Cause.** Only the gateway's memory kept the old cluster from reading.

**Fix.** The old cluster elects no leader, and so reads nothing. See [the wait for holders](../waiting-for-holders.md).

**Test.** `LeftBehindTest.shouldLetTheOldClusterReadNothingThroughGatewaysThatHaveRestarted`
