# A device could be sent one message id twice

**How it showed.** From the code; it was not seen on a device. A gateway that sends 266 CoAP requests a second uses every id within 247 s. A device that gets one again in that time repeats its earlier
acknowledgement (RFC 7252, 4.5). For an arm that has the same token, so the old value would have verified, about once in 65,536 such pairs of reads.

**Cause.** One counter served all devices.

**Fix.** Each device's address has its own. A restart still starts it at random, as RFC 7252, 4.4 advises, which leaves that chance for the first 247 s of a boot.

**Test.** `ObserveTest.readsOfOtherDevicesDoNotBringADevicesMessageIdRoundAgain`, which fails without the fix.

**Checked.** An independent check armed a scripted device over UDP, made 65,535 other reads in under 10 s, changed the value from 7 to 3, and armed it again. The device answered an id that it had seen with its earlier reply.
With the other reads at another port, the gateway got 3. With them at another path of the same address and port, it got the old 7.

**Left.** So the bug remains where one address and port, such as a proxy's, gets 266 requests a second. At 30 reads an hour that takes about 32,000 sensors behind it, and the same sensor must be armed twice within 247 s,
exactly 65,536 requests apart. `SharedEndpointTest` shows it, and is expected to fail. No fix has been tried.

**Cost.** One map entry for each device.
