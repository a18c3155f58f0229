# After slow clocks are put right, a delayed push replaces a later read

**Found** by reading the code of [the rule that orders readings](../reading-order.md). The simulation confirms it.

**How it shows.** All servers' clocks are two minutes behind. A dock measures 0, and its push is delayed. A read 30 s later verifies 7. The servers reboot with true clocks, and the push arrives. The dock's reading goes back to 0.

**Cause.** The read keeps the interval that the slow clocks gave it, while the push has the device's true time. So the push seems to be 90 s later than the read.

**Fix.** To a server a step forward looks like a suspend or a longer stop, but a gateway's monotonic clock tells them apart. `DateWatch` brackets that clock between a request and its answer, and compares it with the last such reading, or with the one in the log.
If the cluster has gained over 2 s that no delay explains, the leader logs the gain. Each sensor's newest read or report may then be that much later, so a push from that stretch disputes it and does not replace it.

Widening at every step or reboot was ruled out on paper. After a day's outage with true clocks, it would dispute every push from that day.

**Test.** `PushAfterStepForwardTest.shouldKeepTheReadIfTheClocksWereBehind`, which was expected to fail.

**Left.** A push that arrives before the gateway has answered is still believed. If the gateways restarted too, [their wall clocks](../gateways-as-witnesses.md) show the step, unless those were wrong alike: the same data then follow from true clocks and a later push.
