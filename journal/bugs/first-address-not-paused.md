# A gateway that had only pushed ran beside the old cluster once it got an address

**Found by** an independent reading of the code. The simulation confirms it.

**How it showed.** After a recovery from a minority, every gateway is paused until the old cluster has stopped. One that got its first address meanwhile was not, so two clusters could read its sensors.

**Cause.** The recovery passed over gateways with no address, and later writes paused only new ones.

**Fix.** `GatewayWrite` treats a first address as a new gateway.

**Test.** `GatewayWriteTest`.
