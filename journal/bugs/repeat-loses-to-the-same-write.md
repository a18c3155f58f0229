# A repeated write lost to the same write again

**How it showed.** `KindModelVersionsTest` began to fail after unrelated changes had shifted its timing. On a network that holds packets for 150 ms, one of two uploads was refused as overtaken, and so was its repeat. The refusal says that a repeat comes last.

**Cause.** A write with no ticket may follow the tickets that were surely issued before it arrived. The server works that out from the issuer's reply, and a slow reply makes the figure too low. It could then be below the ticket of the very write that had caused the first refusal. We inferred this from the code, and the fix bears it out.

**Fix.** The server remembers the last ticket that overtook one of its writes, and when it saw that. A request that arrives later may follow it. A repeat at another server can still be refused, which is safe.

**Test.** That test, unchanged.
