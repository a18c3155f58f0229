# One rule for what a group would survive

## The problem

Three parts of a server each had their own idea of a safe group. `status` counted copies. A returning server looked at its own seats. The balancer took zones for a matter of balance.
An independent check of replication found [three ordinary ways](bugs/healthy-and-ready-overstate.md) in which the cluster was `healthy`, or all ready, while the next zone's restart stopped every group.

## The rule

`Survival` takes a group's voters and its current copies. The group is *exposed* if the loss of one server would stop it, or more zones could, than on the best servers that `VoterPolicy` could give it.
The comparison with the best layout matters. With two servers or two zones every group can be stopped, and a cluster that could never be healthy would teach its operator to ignore `status`.

| Who asks | What follows for an exposed group |
|---|---|
| `StatusCheck` | The cluster is `degraded`. |
| `DesiredPlacement` | Its move goes first, and waits for no bulk load, queued split or slow start. |
| `CopyRepairs` | If it is yet to be founded, it is planned again. |
| `AwaitedGroups` | A returning server of the zone that it lacks most is not ready. |

## Who is unready

`/readyz` also steers load balancers, so the hard part was to keep servers in service.

| Option | Verdict |
|---|---|
| Every server is unready while any group is exposed | The loss of one zone would take the other two out of the load balancer. Not built. |
| Every returning server is | A server of the crowded zone would wait for ever beside a full heap in another zone. Not built. |
| Give up after some minutes | The time says nothing of safety, and a large cluster needs longer. Not built. |
| Ask the others whether they are ready | It needs a new field, and a survey of all servers at each look. Not built. |
| **Only returning servers that could take the copy, and at most half of all servers** | Built. Every server works out the same half from the metadata, by name. One unready server is enough to hold an orchestrator. |

The half matters when zones are first named at a restart of all servers, since every server is then one that some group must move to.

A cut or a pause now counts as an absence too. [We had left that out](returning-servers.md#readiness), for fear that a check which stays on would take overloaded servers out one after another.
The check still does not stay on. It begins again only after a state in which `/readyz` failed anyway: a cut that the server noticed, a pause of 4 s, or being marked as dead.
We first meant to begin it whenever the metadata's leader went unheard. That would have taken every server out after each slow election.

A replica that was cut off still believes that it votes. So after a cut or a pause its vote counts only once it has confirmed a read, by which time it has applied its own removal.

## Results

`SurvivalTest` draws a layout, three or five copies, a bulk load, and one of four kinds of absence. It takes the next zone or server at the first moment at which the cluster is healthy or all ready, and then writes.
Before, 10 of its 16 cases ended with a group that had no majority. Now none does, nor any of 128 with `-Dsurvival.rounds=8`.

## What it costs

- A returning or new server is out of the load balancer until exposed groups have moved to its zone. That takes as long as copying them, three at a time.
- Those moves now compete with a bulk load for disks and links.
- After a cut or a pause, a server passes `/readyz` a second or so later.
- A cut of 5 to 8 s can end before the server notices it. Such a server never fails `/readyz`, and lacks its votes for a moment afterwards. `status` shows that.

## A test that was wrong

Seed 1 of `UnevenClusterTest` failed with the new order of moves. It expected no group to list a dead server once nothing moved, though a zone that is away keeps its places for ten minutes.
The old code failed that check in 34 of 400 seeds, and the new in 35. Every one that we looked at had such a zone, or one that had only just returned. The test now lets the ten minutes pass in that state, and then makes the same check.

## The burn

Seeds 40,000,001 to 40,000,030, which lose whole zones among their other faults, all pass. Seven needed the operator outside planned disasters, each after overlapping faults, against eight when [we last counted](returning-servers.md#results).
