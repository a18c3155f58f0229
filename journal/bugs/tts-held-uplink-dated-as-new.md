# An uplink that was held for two hours was dated as new

**How it showed.** An independent check against the specifications sent such an uplink through The Things Stack. It was a predicted match at 0.999, a few seconds old.

**Cause.** That format used only the servers' own times.

**Fix.** It now has ChirpStack's rules. Of several radio gateways the latest time counts, since all of them forwarded the frame within a second, and public networks have many wrong clocks. A time before 2000 is ignored.

**Test.** `UplinksTest.aHeldUplinkKeepsItsRadioGatewaysTime`.

**Cost.** Behind a lone radio gateway with a slow clock, readings are as much too old.

An independent check showed that cost: behind a clock that is two hours slow, a weir that 0.5.0 matched is now unchecked. A steady offset looks like a backlog that drains at the pace at which it was filled, so we kept the safe side.
