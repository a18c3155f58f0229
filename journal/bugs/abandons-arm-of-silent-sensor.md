# A silent sensor loses five reads for an arm that was never sent

**Found by** [an independent check](cancel-through-former-gateway.md) of real servers.

**How it shows.** An armed sensor falls silent and changes gateway. Three cancels fail, and its arm is abandoned. If it changes gateway again before it has been sent another arm, and stays silent, a second arm is abandoned. That takes 5 reads an hour for good.

**Cause.** After an abandonment the present gateway is entered as the origin of an arm, so that it confirms a cancel before the budget is whole again. Nothing records that it has sent none.

**Not fixed.** A budget of 0 in the origin could say so. But a presumed arm of a sensor without a budget has that too, and each loss of history would have to take the mark away again.
A mistake there would let a sensor pass 30, while the present rule only wastes reads. So it was not built.

A change of endpoint after an arm has ended costs nothing: `FormerGatewayTest.shouldAbandonNoArmThatHasEndedWhenItsGatewayGetsAnotherEndpoint`.

**Test.** `FormerGatewayTest.shouldAbandonNoArmOfAGatewayThatNeverSentOne` is expected to fail.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.
