# Release 0.4.0 can recover one server of a finalized cluster alone (open)

**Found by** an audit of the tests. `LeftBehindTest` and `ReturningLostServerTest` ran some cases only at cluster version 9, and 8 of their 26 failed at version 10.

**The eight have one cause.** Each forces a recovery from one server of four or five, as 0.4.0 did, and then starts the others without it. From version 10 those [spare one absent holder](../sparing-one-holder.md), and so go on.

| Cases | What failed | Now |
|---|---|---|
| Four in `LeftBehindTest`, whose lost servers are paused, restarted, or meet restarted gateways | The lost servers did not wait. | They also run at today's version with two survivors, which is the fewest that a rescue takes. They pass, which confirms the cause. |
| Two in `LeftBehindTest`, whose operator wrongly tells the lost servers to go on | The lost servers did not wait to be told. | They stay at version 9. With two absent, going on takes a forced recovery, which gives the old cluster a later generation. The manual forbids that. |
| Two in `ReturningLostServerTest`, whose writer keeps the old token | The lost servers took a write, and gave it up when the survivor returned. | They stay at version 9, and one is also an expected failure at today's. |

The other 18 all run at today's version now.

**Can it happen?** No release from 0.5.0 on recovers from one server. But a server that was down when the upgrade was finalized still has a folder of version 9. Release 0.4.0 opens it, and recovers from it if the operator names all the others as lost.

**Why it is not fixed.** That folder cannot be changed while its server is down, and 0.4.0 cannot be changed at all. The others could wait for any holder that they have not yet seen at version 10. That needs each server's version in the metadata,
and makes a power cut beside that one dead server need the operator. It was not built.

**Test.** `ReturningLostServerTest.shouldLoseNoWriteIfAnEarlierReleaseRecoversOneServerOfAFinalizedCluster` is expected to fail.
