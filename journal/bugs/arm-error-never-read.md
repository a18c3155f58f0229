# A device that rejected arms was never read

**How it showed.** A device answered a plain GET, but 4.04 to the conditions. It was sent 113 arms in a simulated day, and no plain read.

**Cause.** Only 4.00 and 4.02 counted as a refusal, and every read of such a sensor carried an arm.

**Fix.** 4.04 is a refusal too. And whatever a device does with an arm, the leader stops sending one. If it has never taken an arm, it gets a cancel after two misses, and a plain read after four.
If it has, every other try from the third miss on is a cancel.

**What failed first.** A plain read after any two misses. In four hours of stock air monitors the lab's checker found two reports numbered below an earlier read, since their arms had outlived it. No client saw them. Waiting for the seventh miss then left a device unread for over four hours.

**Test.** `GatewayFaultsTest` (a device that never answers an arm, and one that stops) and `ObserveTest` (4.04). Both fail without the fix.

**Checked.** The script that showed it passes on real processes. An independent check read the fix and found nothing, and ran no test.

**Cost.** A sensor that comes back from a long silence may be armed one read later. One that ignores arms gives a reading for every third to fifth contact, until `reports` is switched off.
