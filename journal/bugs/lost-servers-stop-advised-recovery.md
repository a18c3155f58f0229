# Lost servers stopped a cluster that had been recovered with credentials

**How it showed.** An independent check of the core found it (`lab/bugs/recovery/lost_servers_stop_advised_recovery.py`). The survivor had missed a new token, so the operator used `--credentials`, as the runbook says. The lost servers woke, served without the later writes, and stopped the survivor. [Naming histories](../naming-histories.md) had caused it.

**Cause.** A recovery was void whenever its survivor's token had been replaced. That was meant for a stolen token, and did not ask what the caller had shown.

**Fix.** The fork records whether the caller showed the server's private key. If so, only the removal of its survivors makes it void. That key grants nothing new: it can replace the token on a running cluster too.
An operator who recovers with the replaced token itself still looks exactly like a thief, and is treated as one.

**Test.** `RivalHistoriesTest.shouldGiveWayToARecoveryByCredentialsThoughItsSurvivorHadMissedANewToken` fails without the fix.
