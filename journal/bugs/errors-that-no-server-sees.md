# An error that all servers shared put pushes out of order, and made ages too young

**Found** by reading the code. The simulation confirmed each case.

**How it showed.** The servers' clocks were wrong alike, or there was one server. The gateways' clocks were true.

| The servers' clocks | What happened |
|---|---|
| Were 0.9 s or 1.9 s behind | A delayed push replaced a later read. |
| Were 1.9 s ahead | A read won over a push from during it. |
| Were 4 s or 120 s ahead | A push from after a read was dropped. |
| Stepped forward in a reboot, and the gateway stopped too | A delayed push replaced a later read. |
| Stepped back in a reboot, and the last read's gateway was silent | Ages were too young, though another gateway answered. |
| Stepped back by 60 s during a suspend of 120 s | Ages were too young. |
| All differed after a power cut, and the latest was behind | Ages were too young, if the gateways had restarted too. |

**Cause.** Servers compared their time only with each other, and with the monotonic clock of one gateway.

**Fix.** [Gateways are witnesses](../gateways-as-witnesses.md), by both of their clocks. That page has the options, the attempt that was rejected, and the cost.

**Tests.** Fourteen cases of `GatewayAsWitnessTest` that were expected to fail, and its `shouldGiveNoAgeByAGuessThatGatewaysContradict`.

**What no rule can reach.** Two cases there are still expected to fail.

- If the gateways are wrong alike, or too few are right to outvote the servers, the cluster gets the same messages as it would from a later push under true clocks.
- If the servers guess a time that is behind, and no gateway answers, they see what a shorter power cut would show.

**Left.** While the servers are over 5 s behind, a delayed push disputes a read only if it arrives once the read's time by the gateways is within 5 s. One that arrives sooner looks like a prompt push by the servers' own clock, and replaces the read.
Disputing those too would blind every such sensor of a lone server whose gateway is ahead.
