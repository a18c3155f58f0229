# A recovery from a stale server took over a cluster that had moved to new servers

**Found by** a review of [the fix for a missed finalizing](recovery-after-missed-finalize.md), and then shown in a seeded test.

**How it showed.** One server of three is dead and not removed. The cluster moves to three new servers, and the other two old ones are removed. The dead one starts out of reach, and is recovered with those two named as lost.
When the network heals, the healthy servers take its history, and its token. If it had missed finalizing, they also set all their data aside. The review suspected only that case, but the test failed without it too.

**Cause.** A recovery was void only if its token had been replaced or its survivors removed. Nothing asked whether the servers that it gave up on were still the ones that held the metadata.
And a recovery that had missed finalizing wrote off every finalized server, named or not.

**Fix.**

1. A recovery records the voters that it knew. It is void to a server with newer metadata, most of whose voters it neither knew as such nor named.
2. A server with replicas never sets them aside for a recovery that did not name it. It ignores the recovered servers, which stop only if it has a leader.

Counting every voter that was not named as lost would be simpler. But wiped voters answer a recovery and are not named, so a valid recovery would look void to a server that returns.

**Cost.** One more list in each recovery's fork. If the overlooked voters are really gone, the operator must empty the servers that knew of them.

**Tests.** `StaleSurvivorTest`, and `MissedFinalizingTest.shouldLeaveItsDataToAServerThatWasNotNamedAsLost`.
