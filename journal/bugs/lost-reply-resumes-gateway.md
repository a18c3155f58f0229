# A lost reply let a spare cluster read another's sensors

**How it showed.** Reading the code, and then a test with a real server behind a proxy. The reply to the request that added another cluster's gateway was lost, and the client repeated it. The gateway then ran, so [two clusters](second-cluster.md) could spend each budget.

**Cause.** The command put the gateway as running, and relied on the server to pause a new one. At the repeat it was no longer new.

**Fix.** A restore adds gateways by a call of its own, which says whether they may run. A repeat changes nothing.

**What failed first.** Nothing.

**Test.** `InterruptedRestoreTest.anotherClustersGatewayStaysPausedThoughTheReplyToAddingItIsLost` fails without the fix.

**Checked.** An independent check's proxy dropped the first reply to each sort of write in a restore on a real server, 8 in all. The restore finished with all 50 sensors, and all five gateways stayed paused.

**Cost.** None beyond [that call](own-backup-resumes-paused.md).
