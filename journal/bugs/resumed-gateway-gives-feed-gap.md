# Resuming a gateway stopped the feed's readers at a gap

**Found by** an independent test of the operator's tools, on a real server.

**How it showed.** After a take-over, the operator resumed a gateway that had stayed paused. Every reader of the feed stopped at a gap with the cause `restore`, although nothing was missing.

**Cause.** Resuming such a gateway spends budgets by the code of a restore, which sets `restored_at_ms`. A cursor compares that time.

**Fix.** That time must still move, since it bounds what the old cluster may have done. From cluster version 11, a resumption first saves the date of the last true restore in `loaded_at_ms`, and cursors go by that. Existing cursors stay good.

**Test.** `ResumedGatewayTest`.

**Cost.** None.
