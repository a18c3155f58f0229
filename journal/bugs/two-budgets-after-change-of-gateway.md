# A sensor that changed its gateway beside a replaced cluster had two budgets

**Found by** the tests of [replacing a cluster](../replacing-a-cluster.md), which left it open.

**How it showed.** The old cluster starts again, and reads a sensor through a gateway that still has its credentials. The new cluster keeps that gateway paused. The operator gives the sensor to another gateway, and both clusters spend its whole budget.

**Cause.** Leaving such a gateway only emptied the sensor's bucket, which filled again.

| Option | Verdict |
|---|---|
| Refuse the write | A gateway that is destroyed can be deleted only once its sensors have left. Imports would fail, and a removal followed by a registration would get round it. |
| Pause the sensor | It changes the user's own field, and nothing would end the pause. |
| Store the gateway in the sensor's row | Every path that carries a row would need the field, tombstones and backups too. |
| List such sensors in the metadata, by the gateway that they left | Chosen. It goes by the id, so it outlasts a removal. |

**Fix.** From cluster version 11, `StraySensors` has that list, and no leader reads a sensor on it. A write enters it before its intent, and the spent bucket gives every leader 260 s to hear of that. A restore enters a sensor that is registered behind another gateway than its backup's.
Resuming the gateway, which needs its answer, releases them. So does deleting it, which is the operator's word that it is off. Both first count every budget as spent. `status` names the gateway.

**Test.** `ReturningClusterTest.shouldKeepTheBudgetOfASensorThatGoesToAnotherGateway`, which was an expected failure. It now has three ways to leave, and both ways to be released.

**Cost.** Such a sensor is answered by forecast until then. Deleting its old gateway stops all reads for 260 s. The list holds 20,000 hash codes, and a sensor that shares a hash code with one of them waits too.

**Left.** The list is not in a backup, so a third cluster knows nothing of the first.
