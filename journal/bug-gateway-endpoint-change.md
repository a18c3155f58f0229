# An arm outlives its gateway's address, port or key

**Open.** A CoAP device files an arm under the gateway's address and port, and a token that is made from the gateway's key. If a gateway keeps its id but restarts with another of these, its cancel is confirmed
while the old arm lives. That arm ends with its next report, which takes one transmission if it is rejected and five if nobody hears it. In an hour that also has all 30 reads, that is over the budget.
The address and port have always mattered. The key does since [the token is keyed](bug-coap-token-guessable.md).

**Why it is not fixed.** A device confirms a cancel whether or not it knew the token, and the gateway stores nothing. The index could [abandon](bug-old-gateway-arm-budget.md) every arm at each such change, but that takes 5 reads
an hour from each sensor for good, and after three changes none could be armed. A key in a file of its own would mend the third case, but a gateway would then need a folder to write in.

**Until then.** Switch `reports` off, and let each sensor be read, before the change. Or give the new gateway a new id, which is safe.

**Test.** `ObserveTest.aCancelIsNotCalledConfirmedWhileAnArmUnderAFormerKeyLivesOn` is expected to fail.
