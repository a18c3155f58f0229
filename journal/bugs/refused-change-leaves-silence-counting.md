# Silence counted for a value whose change had been refused

**Found by.** An independent reading of the code for heartbeats.

**How it showed.** A bay with a heartbeat gives its times in whole seconds. It sent a heartbeat and a change within one second. The change was refused as a second value for one time, and silence then kept the bay sure by the old value until its next message.

**Cause.** A refusal changed nothing, although two messages of one whole second can both be true.

**Fix.** From cluster version 11 that refusal also puts a sensor with a heartbeat in doubt, until a later push. Other sensors keep the first value, as the manual says, and their forecasts fade as usual.

**Cost.** Such a sensor is unchecked until its next message.

**Test.** `SureByTheSetTest.aRefusedChangeWithinTheSecondOfAHeartbeatEndsItsCertainty`.
