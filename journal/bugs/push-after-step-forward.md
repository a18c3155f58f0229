# After slow clocks are put right, a delayed push replaces a later read (open)

**Found** by reading the code of [the rule that orders readings](../reading-order.md). The simulation confirms it.

**How it shows.** All servers' clocks are two minutes behind. A dock measures 0, and its push is delayed. A read 30 s later verifies 7. The servers reboot with true clocks, and the push arrives. The dock's reading goes back to 0.

**Cause.** The read keeps the interval that the slow clocks gave it, while the push has the device's true time. So the push seems to be 90 s later than the read.

**Not fixed.** No fix was tried. Widening old intervals at a step forward would cover it. But such a step looks like a suspend, after which that would dispute every push from the pause.

**Test.** `PushAfterStepForwardTest.shouldKeepTheReadIfTheClocksWereBehind` is expected to fail. The same case with true clocks passes.
