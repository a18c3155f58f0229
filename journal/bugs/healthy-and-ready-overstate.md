# The cluster was healthy and ready while one zone could stop it

**Found by** an independent check of replication, on real servers.

**How it showed.** In each case a zone returned, the cluster said that all was well, and the loss of the next zone stopped most groups.

| Case | Cause |
|---|---|
| Beside a bulk load, `status` said `healthy` while every group had two of three copies in one zone. | The balancer put off moves between zones like any move for balance, and `status` only counted copies. |
| Servers whose network came up 8 s late passed `/readyz` with no vote. | One failed read of the metadata ended their wait for good. |
| A server whose places had been taken passed `/readyz` at once. | It waited only for groups that listed it, or were too small. |

The seeded test then showed the same after a cut and after a pause, where nothing held readiness back at all.

**Fix.** [One rule](../one-rule-for-survival.md) says whether a group is exposed, and `status`, readiness and the balancer all go by it. A failed read of the metadata excuses a server only while it reaches most servers and hears no leader.

**Test.** `SurvivalTest.shouldBearTheNextLossAsSoonAsItSaysSo` and `shouldKeepHalfOfTheServersReadyWhileGroupsMoveApart`. The three scripts that showed the bugs pass on real servers.

**Cost.** A returning server is unready for longer. The decision's page has the details.
