# A read that was never sent was charged, again and again

**How it showed.** An independent check wrote a radio for sleeping devices, which waited in `Radio.prepare()` until each woke. Every probe passed its deadline there, and the sensor spent its whole budget with nothing transmitted. A slow name server does the same to our own gateway.

**Cause.** The relay said `RESULT_EXPIRED`. Servers charge for that, and learn nothing from it, so they asked again at once. A radio that never got ready also held `settled_ms` back for every other probe.

**Fix.** The relay ends such a probe at its deadline, as `RESULT_UNKNOWN_SENSOR` with a `problem`. That result already costs nothing, makes the servers back off, and names the sensor in `status`. The relay can vouch that no copy was sent, since it has remembered the probe from before its deadline.

**Options not taken.** Making servers back off on every expired probe would punish sensors for a paused gateway. A new result would need a new cluster version, and would not help during an upgrade.

**Cost.** One slow look-up counts as one miss of a sound sensor.

**Test.** `SensorProblemsTest.shouldChargeNothingAndBackOffAndNameTheSensorIfTheRadioIsNeverReadyInTime`, and `RelayTest.aProbeThatTheRadioNeverGetsReadyForEndsAtItsDeadlineUnpaidAndNamed`.
