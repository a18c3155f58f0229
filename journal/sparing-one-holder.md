# A power cut beside one dead server

## The problem

After a long stop, the metadata [waited for every server that had ever held it](waiting-for-holders.md), since a recovery could have gone on from any one of them. So one machine that did not boot made a power cut an outage.
It was the most common reason for [a seed of the burn to need the operator](seeds-that-need-the-operator.md).

We had lifted that wait once before, and servers that a recovery had left behind then lost writes. Since then [a recovery needs most servers](no-recovery-from-a-minority.md), [stops their replicas first](order-of-a-recovery.md), and [a rescue needs two holders](rescue.md).

## The options

| Option | Result |
|---|---|
| Spare any one holder, from four servers on, as planned | Built, and it loses an acknowledged write. Five servers have four voters, and two voters are lost. The new leader dies just after its takeover, and the other surviving voter is put back from a copy. `RecoveryInPlaceTest` fails at `TAKEN_OVER` for that size, and passes its other cases. |
| Have every survivor store a note before the takeover | Not built. It gives the shortest proof, but needs a new file, and a rule for when the note ends. |
| Refuse a recovery from two voters of four | Not built. It would trade a wait that one command ends for a new cluster with new credentials. |
| **Spare one only if the replicas that answer show that no recovery stopped them** | Built. It stores nothing. |

The last rule is the recovery's own condition, read backwards. A recovery needs the replicas that it did not stop to be no quorum, and their servers to be under half.
So if the whole replicas that answer are a quorum without any one of them, or are on half of all servers, there was no recovery. Each replica already describes itself for `Electorate`, so joint memberships need no case of their own.

We first tried to list the cases by the number of voters, and by whether the absent server is one. That was wrong for a learner that takes over, and for a joint membership, which a plain list of voters makes look larger than either half.

In practice it spares one of four or five voters, or a former voter. It waits if the metadata has four voters on more than four servers and one of those is absent, unless a fifth server still has a whole replica.

## What it costs

- The rule needs version 10, since servers that 0.4.0 left behind look just like a cluster that has lost one server. They never finalized, so they still wait.
- **A rescue's second folder is no longer spare.** If one rescued server stays away, and the other starts on an older copy with no mark, the old cluster goes on. Before, it waited for the first.
- The same holds if both rescued folders missed the removal of one of their two servers.
- A server that was down when the upgrade was finalized can still be started with 0.4.0, which would recover from it alone. The others no longer wait for it.

## What became of rival histories

The plan was to delete them all, and let servers take frames only with their own id. We tried the two deletions that this comes to, in one run. Twelve cases failed.

| Deleted | What failed |
|---|---|
| The test for a void recovery | A live cluster set its data aside for a stale server's recovery (`StaleSurvivorTest`, `RivalHistoriesTest`). Those tests recover as 0.4.0 did. By reasoning, today's command does the same from one removed server and one old copy, of three. |
| The stop beside a rival | A founder's old copy, wrongly told to go on and grown again, called its answers complete while it heard the real servers (`LoneStartTest`). So did servers that 0.4.0 had left behind, after a recovery of their own. |

Each takes an operator's mistake or an earlier release, but the first destroys a sound cluster's data, and the second gives wrong answers. The two rules are about 130 lines, so they stay.

What can no longer arise is deleted: the record of recoveries from before version 9, the rule for a recovery that missed one fork, a lone server's questions to strangers, and six guards for version 9.
If an earlier release left such a pair of histories, they are now plain rivals. Neither discards anything, and `MissedFinalizingTest` keeps each side in turn, on real folders of 0.3.0.

## On real servers

Five servers with 100,000 sensors lost power for 37 s under traffic, and one stayed dead. From 25 s after the power was back, every answer was complete, with no operator. None of 959 acknowledged registrations was missing.
The script `plain_recover_forces_sound_groups.py` used to wait for the advice to run `servers recover`, which no longer comes. It now waits for the metadata's leader, and its check is the same.
