# A device could be sent one message id twice

**How it showed.** From the code; it was not seen on a device. A gateway that sends 266 CoAP requests a second uses every id within 247 s. A device that gets one again in that time repeats its earlier
acknowledgement (RFC 7252, 4.5). For an arm that has the same token, so the old value would have verified, about once in 65,536 such pairs of reads.

**Cause.** One counter served all devices.

**Fix.** Each device's address has its own. A restart still starts it at random, as RFC 7252, 4.4 advises, which leaves that chance for the first 247 s of a boot.

**Test.** `ObserveTest.readsOfOtherDevicesDoNotBringADevicesMessageIdRoundAgain`, which fails without the fix.

**Checked.** No independent check has tried to break it yet.

**Cost.** One map entry for each device.
