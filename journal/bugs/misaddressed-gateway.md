# A mistyped address silenced another gateway

**How it showed.** North was registered at south's address for two hours. After south's next restart, south counted as silent, and was still not read 30 minutes later.

**Cause.** Each link numbered its own requests. South's answers to north's reached south's link with higher numbers, so its new boot looked like an old one.

**Fix.** All of a leader's links share one sequence.

**Test.** `MisaddressedGatewayTest`, which fails without the fix.

**Checked.** An independent check swapped two gateways' addresses. Only one was called silent, since a gateway's answers to the other link's requests counted as its own link's. A nonce now bears its link's mark, and
`shouldNameBothOfTwoGatewaysWhoseAddressesAreSwapped` fails without that.

**Cost.** None.
