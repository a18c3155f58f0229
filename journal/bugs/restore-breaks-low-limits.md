# A restore gave a sensor its low limit back, without the debt

**Found by** an independent check of devices, on real servers.

**How it showed.** A sensor with one read a day was imported into a new cluster with no limit, and then restored. It was read again five minutes after its last read.

**Cause.** The restore counts every budget as spent when it begins, by the limits that the sensors have then. It filled in the limit later, and added only a debt that the backup states. A backup states none that the limit implies.

**Fix.** Each write of a restore to a registered sensor owes a spent budget under the completed limits. One that gets its device back rests for an hour. This needs no new version, since version 10 takes such a debt already.
`restore --old-cluster-stopped` also resumed the gateways before it loaded the sensors, so in a load of over 260 s an imported sensor could be read before it had its pause or limit. It now resumes them afterwards.
See [the design](../restore-over-registered-sensors.md).

**Tests.** `EveryLimitTest.noPathAllowsMoreContactsThanALimit` and `TakeOverTest`.

**Cost.** The first reads after a take-over come 260 s after the load has ended, and not after it began.
