# A replaced token took over the cluster

**Found by** an independent check of recovery.

**How it showed.** A server that had missed the token's replacement was recovered with the old one, while cut off. The majority then set its data aside, and a revoked key worked again. `adb4a9b2:lab/bugs/recovery/replaced_token_takes_cluster.py` shows it.

**Cause.** Servers obeyed a write-off without knowing what it rested on.

**Fix.** A recovery records the token and the metadata version that it went on from. A server with newer metadata and another token ignores it, and the recovered side stops. See [naming histories](../naming-histories.md).

**Test.** `RivalHistoriesTest.shouldKeepItsDataWhenAServerIsRecoveredWithATokenThatWasReplaced`
