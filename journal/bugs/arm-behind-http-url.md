# An HTTP URL refused an arm that it could not reach

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/arm_forgotten_when_url_turns_http.py`.

**How it showed.** An armed dock's `url` was changed to HTTP, and it had 33 contacts in an hour.

**Cause.** The gateway answered for the device that it held no arm, under the old endpoint or none. The servers took none for the same one.

**Fix.** HTTP has an endpoint of its own. The servers also abandon an arm whose end is confirmed with no endpoint, as by an older gateway after a restart. See [the design](../proof-that-an-arm-ended.md).

**Test.** `ObserveTest.anHttpUrlHasAnotherEndpointThanTheArmThatWentBeforeIt` and `ArmReserveTest.whenTheNewWayToTheDeviceCannotCarryACancel`.
