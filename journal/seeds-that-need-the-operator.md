# Which burn seeds need the operator, and why

**The problem.** Of the 108 seeds that needed a forced recovery in [the burn before 0.3.0](final-burn.md), only six had been traced. Seeds 15000012 and 20900007 seemed to lose servers one at a time.
We read the traces of those two and of seven more, on c11a8bfd. A seed's course changes with the code, so this does not show what happened in that burn. Planned disasters are left out.

| Seed | Step | Faults before it | Wait |
|---|---|---|---|
| 15000012 | Go on, twice | The founder is wiped while all are stopped, and all lose power 4 s after they return. Later, a power cut beside two lost servers that were not yet removed. | A |
| 20900007 | Forced | Two of a group's five are destroyed. A third is suspended, and a fourth stopped, 1.4 s later. | B |
| 20900007 | Go on, twice | The founder starts on a wiped disk while all the others are stopped. | A |
| 29880084 | Forced | Two of five are destroyed, and all lose power 3 s later. | C |
| 30000019 | Go on, then forced | Two of five are destroyed as all lose power. | A, C |
| 3, 11 | Go on | One disk is wiped while all are stopped. | A |
| 5, 6, 14 | Go on | One server is destroyed while all are stopped. | A |

| Wait | Why | Expected failure |
|---|---|---|
| A | [A recovery may have gone on from the lost server](bugs/power-cut-needs-operator.md). | `ControlSeatsTest`, `PowerCutWithoutMarksTest` |
| B | [Three failures of five](bugs/three-failures-of-five.md) came before any voter could be dropped. | `ThreeFailuresOfFiveTest` |
| C | The two that are gone may have saved a write with one of the three, whose disk may now be an old copy. | `TwoLostInPowerCutTest` |

[A death and a restart among three](bugs/dead-then-restart.md) did not occur in this sample. `DeadThenRestartTest` has its expected failure.

**Outcome.** Each step in the sample is one of these known waits. Wait A is by far the most common.

## After one holder could be spared

We ran 368 fresh seeds on 85363775: 31300001 to 31300308, and 31400001 to 31400060. Planned disasters are left out of the counts.

| Servers | Seeds | Forced a recovery | Waited for a smaller step | Needed either |
|---|--:|--:|--:|--:|
| 4 | 70 | 12 | 6 | 16 |
| 5 to 9 | 298 | 30 | 20 | **46, or 15%** |

The target is 2%. Before [one holder could be spared](sparing-one-holder.md), 16 of 30 other seeds needed the operator. We have not traced these 46, so we do not know that each is a wait which the rules require.

Two seeds failed, and both do so again when run alone.

| Seed | Failure | Cause |
|---|---|---|
| 31300048 | Ages about 7 s too young, in 860 rows | [A server that restarted inside a suspend](bugs/ages-after-wrong-clocks.md#a-restart-inside-a-suspend) was believed against it. Fixed. |
| 31300194 | The cluster was not healthy in time. | A dead server was its zone's only one, and [such a zone keeps its places for ten minutes](returning-servers.md). Its groups had four copies meanwhile. Fixed. |

## What came before each step

The burn now prints the faults of the episode after which it needed the operator. These are the first such seeds on five or more servers in two small batches, of 9c1028c3 and 4a32ce7d. We read only those lines, and no trace.

| Faults | Seeds | Fits |
|---|---|---|
| Three or four servers of a group lost or stopped within about a second | 33520001, 33520003, 22520002, 23520005 | Wait B |
| Two lost, and a power cut of all a second later | 32510001 | Wait C |
| Two disks wiped or old, beside a restart of all or the loss of zones | 32510003, 32510004, 33520007, 43520002 | Wait A, for more than one holder |
| A wiped founder and a restart of all, beside another fault | 32510006, 33520006, 23520006 | Perhaps wait A |
| One lost for good beside restarts, just as a zone's loss or slow disks ended | 43520003, 70520006 | None, unless those groups had shrunk to three. [They had.](burn-before-0.5.0.md#the-operator) |

The burn piles up to five faults into one episode, and the first three rows alone are well over 2% of the seeds.
