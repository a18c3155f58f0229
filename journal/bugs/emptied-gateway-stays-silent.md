# A dead gateway with no sensors kept the cluster degraded

**How it showed.** After all its sensors had moved away, a dead gateway stayed in `status` until it was deleted.

**Cause.** A shard's table remembers every gateway that it ever had.

**Fix.** Only a gateway with a live sensor is named.

**Test.** `GatewayFaultsTest.shouldNotCallAGatewaySilentOnceItsSensorsHaveLeft`, which fails without the fix.

**Checked.** The script that showed it passes on real processes. No independent check has tried to break it.

**Cost.** One pass over a shard each second, while it has a silent gateway.
