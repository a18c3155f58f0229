# An arm was forgotten if its gateway died while sending it

**Who found it.** An independent check of 0.3.0, with `lab/bugs/budget/arm_forgotten_after_gateway_crash.py`.

**How it showed.** The gateway came back on another address, and the dock had 33 contacts in an hour.

**Cause.** The endpoint came only with the outcome, and an unknown one counted as the same.

**Fix.** The origin keeps the boot that sent the arm. Unless that boot says that it has used only one endpoint, the arm is abandoned. See [the design](../proof-that-an-arm-ended.md).

**Test.** `ArmReserveTest.whenItsGatewayDiesWhileArmingAndReturnsElsewhere`. `anOutcomeThatOnlyTheServerLostCostsNothing` bounds the cost.
