# When the map waits after a power cut

This wait now applies only to clusters of up to three servers. [Control seats](control-seats.md) replaced it elsewhere.

**The problem.** Servers that a recovery wrote off boot on their folders, and nobody who knows of it answers. The survivor is [away](bugs/lost-server-returns.md), or has [a new disk](bugs/wiped-survivor.md).
They see what they would after a power cut beside a dead server, or one that cost a disk. If they serve, what they acknowledge is later set aside. Both fixes were once dropped for the waiting that they cause. That was the wrong call.

## Can ordinary power cuts stay automatic?

| Option | Verdict |
|---|---|
| A recovery refuses a survivor that has been replaced | It was down or cut off then, and cannot know. |
| It refuses a copy of the map that is over some age | Needs a true clock across reboots, and refuses the last copy of the data. |
| It makes the survivor a new cluster, which writes nobody off | The lost servers then serve for good, and the two clusters each spend every sensor's budget. |
| A wiped server asks its seeds, and hears from whoever calls | It does, and that settles it whenever one server that went on runs. In the bug none does. |
| Each server notes its epoch beside its credentials, so that a wiped one can say that it saw no recovery | Would spare the wait where only the data disk is lost. But that folder may be read-only, and is itself often put back from a copy. Built later, but only as [a reason to wait](bugs/survivor-from-the-past.md). |
| Wait for every server that is silent or empty | Safe, but any one of a thousand would stop the cluster. |
| **Wait only for those that have ever held the map** | Built |

A recovery cannot force the map without a replica of it, so only such a server can be the survivor. The map lists them (`MapHolders`). That is three servers, and one more for each that died or was drained while it held the map,
until that one is removed. A server that has deleted its replica stays listed, since an old copy of its folder could still be recovered from. Older data has no list, and a forced map has forgotten part of its past, so there every server of that moment counts.

## The rule

A replica of the map that has been [away for long](bugs/stop-looks-short.md) stays behind its gate until one of these holds:

- One of the map's servers answers that it has not been away.
- Every listed server answers, with a replica of the map, or from the folder that the map knows and with no later epoch.
- The operator says that no recovery was forced.

| After a power cut | Before | Now |
|---|---|---|
| Every server returns on its folder | Goes on | Goes on |
| One that never held the map is dead, or wiped | Goes on | Goes on |
| A dead one has been removed | Goes on | Goes on |
| One of the map's servers kept running | Goes on | Goes on |
| One that held the map is dead and replaced, but not removed | Goes on | **Waits** |
| One that held the map is wiped | Goes on | **Waits** |
| The third of three is dead, or two others are absent | Waits after 35 s, for a forced recovery | Waits after any reboot, and nothing need be forced |

## The way on

| Option | Verdict |
|---|---|
| `servers recover --lost` | Works as before, but forces the map, closes the registry for a pass over all sensors, and makes every later sensor start with its budget spent. |
| `servers remove`, made to work without the map | Fits a dead server, but not a wiped one that runs, nor the third of three. |
| A new command | One more thing to learn |
| **`servers recover` with no server named lost** | Built |

While the map has its own servers and waits only for that reason, the command passes the operator's word to its replicas (`Resumption`), and each group elects as after any restart. No epoch is raised, and nothing is forced.
The word counts until the replica is sound, or its process ends. It is not taken while a voter is silent or most have lost their data. If it is false, the loss is as before the fix, so `status` states the condition.

It also ends the wait for [two idle servers](bugs/restart-waits-for-empty-servers.md) at no cost, though not by itself. It does nothing for [a crash beside a death](bugs/dead-then-restart.md), where the silent server is a voter and may hold the latest writes.

## Tests that assumed no wait

| Test | Change |
|---|---|
| `CreateLeftOnTest`, `NewAddressTest`, `WipedSurvivorTest` | Give the word, and check that it forced nothing. Their faults and other assertions are the same. |
| `RecoveryStateTest`, the interruption | The same, by a run that is interrupted too |
| `IdleWitnessesTest` | The cases of a short stop kill processes and no longer cut the power. A new case has the short power cut. `status` must name the same servers, and advise the plain command. |
| `RandomDisastersTest` | Gives the word only if `status` asks, a disk was lost since the last health, and every server runs. It excuses nothing. |
| The burn's operator | Gives the word after 15 s of calm, only if `status` asks and a server or disk was lost. It buys no time, and no budget counts as spent for it. |

An independent check read these, and ran nothing. It found them as strict on loss, sequence numbers and budgets, and **weaker on healing**, since they once needed no operator. At its request the word must now force nothing
in the random tests too, and the short stops still lose unsynced writes; it has not seen those changes. The random tests would not notice a needless wait beside a lost disk. Only `PowerCutTest` does.

It later found `RandomDisastersTest` as strict with its look for a real copy of the map, and weaker on healing with its renewal of seeds.

## Seeds

| Test | Seeds | Failed |
|---|--:|---|
| `RandomDisastersTest`, from 300000, before its operator gave the word | 60 | 300023 waited for it |
| From 310000 | 330 | 310129 needed [new seeds](bugs/wiped-joins-earlier-cluster.md) |
| From 320000 | 300 | 320119, where the test trusted statuses that lag by a tick, and lost every replica of a map that had just moved |
| From 330000 | 150 | [330104](bugs/write-into-replaced-shard.md) |
| The burn, from 10700001 and 10710001 | 30 and 90 | 10700024 read its sensors too seldom, as it did before this change. The cause was not sought. |
| The burn, every seed that had ever failed | 103 | [10](bugs/unbuilt-child-snapshot.md) |

All but 10700024 passed after their fixes. The batches were not run again.

**Cost.** The two waits in bold, in which no group has a leader: [an open bug](bugs/power-cut-needs-operator.md). A field in the map, and the servers' protocol is 5.

**Left.** [Two cases](bugs/survivor-from-the-past.md) in which there is nobody to wait for.
