# Two wiped servers had only each other as seeds

**Status.** The burn's operator is mended, and an independent reading agreed: it takes the step that the empty server's log asks for.

**How it showed.** On 4ab3827e, that seed left 11 groups on five servers without a leader for minutes: "no answer from index-0, index-1". It had forced a recovery earlier,
so we first suspected the control seats, local recoveries, the balancer or quorum reads, which were all new. The trace cleared them.

1. index-2 and index-4 were destroyed as the others lost power. The operator forced a recovery, two new servers took their places, and the cluster became healthy, with five copies of every group.
2. A minute later index-0 and index-1 were wiped. Their command lines still named the seeds index-0, index-1 and index-2.
3. So each had one empty seed, and one that would never answer. The other three servers called on them and were refused. The log asked for a running server as `--seed`.
4. Two of those three had restarted meanwhile. Their gates waited for the two silent voters, as they must, so no group had a leader.

**Cause.** The servers followed [a rule that 0.2.0 has too](wiped-joins-earlier-cluster.md): an empty folder joins a caller that is not its seed only if every seed has just said that it is empty.
The burn's operator was wrong. `Fleet.renewSeeds` gave new seeds only to a server whose seeds were *all* gone, and took an empty seed for a useful one.

**Fix.** The operator gives new seeds to an empty server if one of its seeds is gone and all that are left are empty. It still does nothing if a seed has the cluster, or if no seed is gone, since the server must then join by itself.
The step is counted as before, and buys no time. The burn's limits, faults and checks are unchanged. Nobody else has checked this change yet.

Our words had the same gap, and the fix corrects them. The manual and an empty server's `status` asked only for a seed that is running, which these two had. That `status` also advised creating the cluster with `init`, which only makes credentials.

We did not let the pair join whoever calls. The silent seed may hold the right cluster while the caller belongs to an earlier one, which is the bug that the rule closed.

**Test.** `FleetTest` has two cases, and the one with the wiped pair fails without the fix. On 4ab3827e with only the operator changed, the seed passes.
The operator restarts index-0 once, index-1 joins through it, and the cluster is healthy 3 s later with nothing more forced.

**Left.** The other servers' `status` says that such a server "does not answer", though it runs. It advises starting it, and failing that a forced recovery, which is not needed. Only the empty server's own log and `status` point to its seeds.

**Since then.** Both leftovers are mended, with `OutdatedSeedsTest`. Every frame says whether its sender has a cluster, so `status` now says that such a server runs on an empty folder, and asks for seeds and not for a recovery.

Burn seed 20000037 still needed the operator: a wiped server's other seeds had been lost and removed ten minutes before. An empty server now asks a caller about its silent seeds, and joins if that cluster has *removed* them all.
A cluster that merely cannot reach them, or never knew them, is refused as before. To be joined wrongly, an earlier cluster with the same credentials must have had exactly those seeds removed by its operator, and still list this server.

## Seed 10 of `RandomDisastersTest`

This seed is outside the suite, and fails with "no replica of the map is left". It is unrelated, and the refusal is right. We printed every server's replica of the map at each step of its second disaster:

| Time, s | Event | Replicas of the map |
|--:|---|---|
| 216.6 | The test has chosen s0 as the survivor, and also drains it. | s0, s1, s2, s3 |
| 217.3 | It stops s0. The drain has already moved the map, and s0 has deleted its replica. | s1, s2, s3, all sound |
| 220.1 | It destroys s1, s2 and s3, and starts s0. | None |

The test picks its victims before the drain. It checks that a copy of the map is left only before it loses the survivor too, and not before it loses the others. It then demands a recovery where the manual offers only a new cluster and a restore.
The failure's `status` misleads by still listing s0 among the map's members: after its restart, s0 had an older cached map.

The test now spares one holder whenever the survivor has no copy and the victims would include them all.

The rule about removed seeds was later [taken out](../naming-histories.md#an-empty-server), since an earlier cluster can meet it.
