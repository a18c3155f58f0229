# A returning server keeps its data

## The problem

Five servers stood in zones a, a, b, b and c. Zone a lost power for 40 s, and zone b did so five seconds after a's servers passed `/readyz`. Then 60% of all searches failed.

After 30 s each group had shrunk to the three running servers, two of them in b. The returning replicas found their groups full, and deleted themselves. They were copied again three at a time, over a new server's slow first minute.
`/readyz` knew nothing of that.

## Options

| Option | Verdict |
|---|---|
| Wait five minutes before calling a server dead | Every real death would leave its groups a copy short for that long. Not built. |
| Never shrink for a server that is down | With one of a, a, b, b, c down, b holds half of four votes. Shrinking to a, b, c is safer, and we keep it. |
| Store the group's full size apart from its voters | It needs a new field in each step of a move, a report from the leader, and a second look at the gate's rules, which use the size. Not built. |
| **The dropped replica asks its own server whether to stay** | Kept, as `KeptReplicas`. No message, format or rule of the gate changes, so the Spin model stands. Dropped replicas already kept their logs until their group was full. |
| **A zone that is away keeps its places** | Kept, as `DarkZones`. In a large cluster it also saves copying a third of all data onto the two other zones, and back. |

A replica is kept while its group is smaller than it would be with no server down, for five minutes after all are back, and only if the heap could take it anyway. A group grows onto kept replicas at once.
With the usual limit of three transfers, 12 of 22 groups were back after 10 s.

## What failed

At first a zone kept its places until the operator drained it. The first burn seed with zones lost a zone's only server for good, and got a new one in another zone. The cluster then stayed degraded, where it used to heal by itself.
So the places are now given up after ten minutes, or as soon as a running server has under half of the average burden, which a new one has.
A new leader of the metadata starts the ten minutes again. A cluster whose zones are so uneven that some server is always that light keeps no places, and behaves as before.

Burn seed 31300194 then lost the only server of a zone, in a cluster of seven. Its groups had three or four copies for ten minutes beside idle servers, where a dead server is promised a repair in two.
Waiting bought no safety there: a group on a, a, b, b is stopped by the loss of either zone, and one on a, a, a, b, b only by that of a. It saved only one server's copying. So a zone of one server now keeps its places only if fewer than five others run.

## Readiness

`Rejoining` holds `/readyz` back until the server votes in every group that counts on it. It does so only after a start. A check that stayed on could take overloaded servers out of the load balancer one after another.
It does not wait for a group that has no majority, beside a full disk, or while the metadata cannot be read, since all servers might then be unready together. A zone that was only cut off does not restart, so nothing holds its readiness back.

## Results

The same script on real servers now finds all 37 groups with five copies when zone b fails, and no bad answer. Zone a was ready 25 s after its start, of which 20 were its warm-up. That is one run.
In `ReturningServersTest`, simulated servers have all their votes within 10 s of starting, after up to 400 s away.
Burn seeds 40,000,001 to 40,000,030, which lose whole zones among their other faults, all pass. Eight of them needed the operator outside planned disasters. We did not trace those, and have no figure from before.

## What it costs

- While a zone is away, groups have three or four copies for up to ten minutes, even where other servers could hold more.
- `servers remove` for such a server first drains it, and must be run again.
- A server whose heap is over 42% full still deletes the replicas of groups that shrank for one absent server.
- With six servers or more, another takes a single server's place after 30 s, and its return then costs a second copy.
