# A device that rejected arms was never read

**How it showed.** A device answered a plain GET, but 4.04 to the conditions. It was sent 113 arms in a simulated day, and no plain read.

**Cause.** Only 4.00 and 4.02 counted as a refusal, and every read of such a sensor carried an arm.

**Fix.** 4.04 is a refusal too, unless the device had taken those conditions. And whatever a device does with an arm, after two misses the leader reads it without one.

**Test.** `GatewayFaultsTest` (a device that never answers an arm) and `ObserveTest` (4.04). Both fail without the fix.

**Cost.** A sensor that comes back from silence is armed one read later. One that ignores arms gives a reading for every third contact.
