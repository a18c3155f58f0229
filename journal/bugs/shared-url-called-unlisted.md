# A row with another's URL was called unlisted

**Found by** an independent check of the connectors, as a lead.

**How it showed.** `status` said that the device list lacked a sensor that it had.

**Cause.** The gateway gave no reason with its refusal.

**Fix.** It gives one, and the shard shows that.

**Test.** `DeviceRadioTest.aRowWithAnothersUrlIsNotCalledUnlisted`.
