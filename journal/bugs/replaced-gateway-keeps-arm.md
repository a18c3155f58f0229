# A replaced gateway kept its arms alive

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/replaced_gateway_keeps_arm_alive.py`.

**How it showed.** After a failover to a standby, the first process went on acknowledging reports. The dock had 34 contacts in an hour.

**Cause.** An abandoned arm is allowed one more report, on the assumption that nobody acknowledges it. Nothing made that true.

**Fix.** An arm is a lease: once no server has watched it for 180 s, its next report is rejected. See [the design](../proof-that-an-arm-ended.md).

**Test.** `ArmReserveTest.whenAStandbyTakesOverAndTheFirstProcessLivesOn` and `RelayArmsTest.endsAnArmThatNoServerHasWatchedForThreeMinutes`.
