# An independent check of crews, leases and the spared holder

This records an attempt to break the replication changes of 0.5.0, by somebody who wrote none of them. All real processes shared 20 cores with other work, at a load of 50 to 180.
A server took up to 30 s to begin listening. So the time bounds that the first run broke are still to be checked on a quiet machine.

## Faults found

### The metadata's leader never finished a round

`CrewForming` evens out each zone by exchanging servers between crews. Its comment proved that this ends, but the proof counted only running servers, and the choice of the server to give back counted dead ones too.
So with dead and running servers of one zone in a crew, one exchange undid the last, for ever. The next leader would work from the same map.

We suspected it from reading, and wrote `UnevenCluster` to look for it. That is placement on a map alone, with 3 to 30 servers, up to six zones of unequal sizes, servers without a zone, unequal machines, and three or five copies.
Servers die, drain, join and return while moves are under way. The earlier model had only equal zones, and let every move finish between two changes. Seed 43 hung. A running server is now counted in the same way on both sides.

### Replicas were copied back and forth for ever

Seeds 6 and 8 never came to rest. While some server has no shard, the crews are tentative, and were found again from the groups each time that the moves had ended.
With three copies of each shard and five of the directory, each set of crews led to moves from which the other was found. Six of 13 groups moved in every cycle.

Tentative crews are now found again only after a new group has been founded, which is the one event that they were meant to follow. It costs nothing that we could see: `CrewsTest` passes unchanged.

With both fixes, 1,500 seeds pass. Each checks that no move makes a group bear the loss of a zone worse, and that at rest every group has all its copies, on available servers, as far apart as the zones allow.

### Burn seed 14,000,004: the simulated operator was wrong

It broke durability on c4f2beea. A restore of a regular backup kept being retried while the cluster was rescued, and then ran against the new cluster before the rescue's file did. A restore keeps what is there, so older versions won.
No real command can do that, since it holds the old cluster's token, and the runbook restores the rescue's file first. We did not make the product prefer the later file: a restore must not undo what was written to the new cluster.

The operator now gives up its commands when it replaces the cluster. With only that change the seed failed in another way, because the rescue of a half-restored cluster rightly says that sensors may be missing.
The operator now follows the runbook there too, and restores the regular backup next. The seed then passes on that commit, with no check changed. The product's message for this case says "A recovery lost whole shards", which is safe but not the cause.

## The promises, from outside

Both runs used five servers and half the usual load.

| | d7340806 | 83a3287f, with returning servers |
|---|---|---|
| Plan | `power-cut,leases:90,freeze,each,mix:150` | `in-place,lone:30,mix:60` |
| Faults and writes | 98 and 14,619 | 40 and 4,115 |
| P1, P2, P4, P5, and the budgets' buckets | Held | Held, as did every other check |

Neither was long enough for the hourly budget. The first run broke these:

| Promise | Cause |
|---|---|
| P93: of 536 listings of a layer, 33 lacked sensors and 27 had wrong ones. Another 15 got a 500. | The scope that two searches could share, which 5bfab69f and 4b5fec0b had mended meanwhile. A layer's estimates take a step for each 256 sensors, so small scopes met it. The second run had none in 104 listings. |
| P50: the operator was asked for once | After a kill of all, two servers had not loaded their replicas in 50 s. The command then forced nothing. |
| P152: `usage` once counted 9,686 contacts, of at most 9,660 | It was asked 0.2 s before the power cut. We take those for contacts that were charged and never sent, and did not prove it. |
| P27, P28, P43, P50, P52, P56, P75, P100 | These are time bounds, and whole answers outside faults. The examples that we read were stalls of a starved process. |

`in-place` is a new stage: a power cut costs two of five voters, the rest must wait, and the operator recovers and confirms the keys. It passed, and each of its three checks catches its planted lie. Budgets are spent for 260 s after it, so that run had few readings: 1,483 cases of P5, against 53,542.

## What held

- **Leases.** We read the roll call, the round under a lease and the delayed frames against a pause, a late or lost answer, a restart, a change of leader or members, and a peer of 0.4.0, and found no stale read.
  A call's number changes at each tick, a serial changes before any vote can leave, and an answer that waits for the beat still waits for its fsync first. The `leases` stage found no `seq` going back. We wrote no new simulated test for them.
- **The spared holder.** By reading, we found no way past it that is not listed already: a rescue from one folder that lists only three servers, and a rescued folder that is put back without its mark. The `power-cut` stage went on by itself.
- **The stated generation, and the write that leaves a silent server.** By reading only. Such a write is treated as one whose connection broke.
- **Returning servers.** In 36 simulated runs over nine layouts of zones, single servers and whole zones died and returned in any order that left a majority, with up to 20 replicas kept.
  After each step every server took a write and gave a whole answer. A returning server was always ready within 90 s, and stayed so for the 15 s that we watched.
- **The upgrade from 0.4.0,** with `lab/upgrade` on d7340806. All 72,129 queries were whole, and the promises held. So it was for seven servers on 1264c044, in one roll with 36,017 queries. Those form one crew, so an upgrade into several was not run.
- **The burn.** On d7340806 we began at seed 31,200,001, and stopped for lack of cores after about ten, of which none had failed. Seeds 31,200,011 to 31,200,016 pass on 1264c044. So do 40,312,001 to 40,312,006, which lose whole zones.

## The tests that were changed

| Test | As strict as before? |
|---|---|
| `ControlSeatsTest`, `CreateLeftOnTest`, `NewAddressTest`, `WrongClockAtStartTest` | Stricter. They do without the operator, and the old cases still run at version 9 or on three servers. |
| `RecoveryInPlaceTest`, `RescueTest`, `ForcedOldClusterTest` | Stricter. They only gained cases, and an expected failure became a test. |
| `LeftBehindTest`, `ReturningLostServerTest`, `ResumptionTokenTest` | The same checks, now at version 9. The first two fork as only 0.4.0 can, and no longer run at version 10. The third had lost its case at version 10, and we added one with two absent holders. |
| `MissedFinalizingTest` | It asks for less, because the product does less: an operator must now choose between the two histories. It is strict about that, and checks that neither loses data. |
| The `power-cut` stage | Stricter for one absent server. It lost the check that `status` names the command which ends a wait. |
| `BalancerTest`, `DamagedAddressesTest`, `RebuiltDirectoryTest`, `HoldersTest`, `FleetTest` | Yes. Only their set-ups changed. |
