# A move left a group at the mercy of one zone

**How it showed.** Three zones grew from 9 to 24 servers, and one failed. Four or five groups had no leader, and all 63 writes that the zone had acknowledged while cut off were lost.

**Causes.** The balancer checked zones only for a move's goal, and each step paired its leaver with any newcomer. And a move within a zone passes through four voters, two of them in that zone, while three were needed for everything.

**Fix.** Each step takes a newcomer from a zone that the others lack, and so do the fallbacks when a newcomer dies or cannot store. The group's leader is told the zones, since only it knows the true voters: it removes the newcomer's zone mate first, and fills an
empty seat from a missing zone. While there are four, the two that stay are a quorum: see [the decision](../staying-pair.md).

**Tests.** `ZonesDuringMovesTest` failed 4 of 4 before. With only the pair taken out, its case of two in four fails, as does `ZoneMoveTest`, which loses each zone at every moment of a move. `ReplicationBurnTest` now runs its seeds a second time with every move inside a zone.

**Checked.** An independent check lost a zone at a random moment of a drain or of growth, under writes, on 36 seeds with three to five zones, and read the pair's quorums against each neighbouring membership. Nothing broke. 1,200 new seeds of the replication burn pass, with and without zones.
A second check passed 200 more within zones, with messages of a few entries, and stopped servers at random moments of a [promotion beside a pair](promotion-backlog-strands-group.md).

**Cost.** A new field in memberships. During a move within a zone, the follower that is leaving or joining cannot confirm reads while the other of the two leads.

**Left.** A zone's loss is one failure. If a voter of another zone is dropped in the middle of a move, the newcomer takes its seat, and a zone has two of three until that voter is back or replaced.
