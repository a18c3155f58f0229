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

**A second fix.** When the servers were over 5 s behind, only one delayed push disputed a read, and only near the read's time by the gateways. When they were far ahead, a stored sample that arrived after a push was believed.
From cluster version 10 [each of these is a dispute](../refusing-pushes-before-a-move.md#disputes-while-the-gateways-disagree).

**Left.** Three cases there are expected to fail. In each, the cluster gets the same messages as in a case with true servers.

- The gateways are wrong alike. A later push under true clocks looks the same.
- Only one gateway shows the error, or the error is over 10 minutes. Believing such gateways [was tried, and undone](../gateways-as-witnesses.md#options): a wrong gateway is far commoner than wrong servers, and blinded their sensors.
- The servers guess a time that is behind, and no gateway answers. A shorter power cut looks the same.
