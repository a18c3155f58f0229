# A valid LwM2M device was refused, and `status` blamed its key

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** A device with only the CBC suite could not connect. A version on an instance or in quotes, a space after a comma, `b=UQ` in version 1.1, and a missing `ep` or `lwm2m` were each refused with no log line. A lifetime of 0 ended at once.

**Cause.** Scandium's default leaves out a suite that LwM2M requires. Leshan's parser is strict, and the gateway heard only of registrations that succeeded.

**Fix.** All of those are taken. `Peer` keeps how far each device got, and why it was refused. `Strangers` notes the handshakes that name no device.

**Test.** `OddDevicesTest.aRegistrationThatLeavesNoDoubtIsTaken`, `whatStandsInTheWayIsNamed` and `aHandshakeThatFailsIsNamed`.

**Cost.** CBC is weaker than the other suites. A device gets it only if it prefers it.
