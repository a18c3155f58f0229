# An unset clock lost an uplink

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/inputs/mqtt-unset-clock.py`.

**How it showed.** A time in 1980 won over the true `nsTime`.

**Cause.** Only numbers were held to 2000 or later.

**Fix.** Text is held to it too.

**Test.** `MessageReaderTest.anUnsetClockGivesWayToTheNetworkServers`.
