# An LwM2M device was asked in one failing way for good, or never again

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** After one passing 4.04, a sensor with paths in two objects got no further request. A device that answered Read-Composite with a reset, a 5.00 or a long reply in blocks was asked that way for ever.

**Cause.** The gateway moved on only after some sorts of failure, and never came back.

**Fix.** `Ways` moves on after any failure, lets each sensor go round its own ways, and [returns to the first](../lwm2m-from-the-bytes.md#the-ways-of-asking) now and then.

**Test.** `OddDevicesTest.noFailureEndsASensorsReadsAndTheSharedRequestComesBack` and `theSecondFaultInARowChangesTheWay`.

**Cost.** A device of version 1.1 without Read-Composite loses a read after 10, 40, 160 and then every 640 values.
