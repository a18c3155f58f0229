# A paused sensor reported on once its former kind was removed

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/paused_sensor_reports_on.py`.

**How it showed.** The gateway acknowledged a paused dock's third report, and would have gone on.

**Cause.** A pause ends an arm when a leader hears its report, and no leader watched the removed kind.

**Fix.** The [lease](replaced-gateway-keeps-arm.md) ends any arm that nobody watches.

**Test.** `ArmReserveTest.aPauseEndsAnArmWhoseKindHasBeenRemoved`.
