# An armed sensor could join a device, and leave its arm there

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/shared_device_keeps_old_arm.py`.

**How it showed.** An armed sensor had `reports` switched off, joined a device and was removed. Its share went to another, and the device had 33 contacts in an hour.

**Cause.** The refusal looked at `reports` and not at the arm, switching `reports` off sent no cancel, and a share was freed whatever arms its sensor had.

**Fix.** Switching `reports` off now cancels the arm. Until that is confirmed the sensor cannot join a device. A share covers its sensor's abandoned arms, and keeps that part after a removal. See [the design](../a-devices-past-hour.md).

**Test.** `ArmReserveTest.aSensorJoinsADeviceOnlyOnceItsArmIsCancelledWhichNeedsNoSearch` and `aRemovedSensorsAbandonedArmKeepsItsShareOfTheDevice`.
