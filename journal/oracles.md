# Letting the burn see more kinds of bug

Thousands of seeds had passed on a release with over a hundred bugs, because nothing looked at labels, at replicas' state, at most fields or at the logs.

| Oracle | How | Its planted bugs |
|---|---|---|
| Labels and `age_s` | A sixth verdict of the checker, so trials and replays have it too | `MaxAgeIgnored`, `AgeHalved`, `ReadingDefied`, and lies in `CheckerTest` |
| Incomplete answers | A sensor that has left may be listed only if it once stood inside `missing`, and a count may be off only by those there | Lies in `CheckerTest` |
| Every field | `Editor` rewrites twelve sensors at both ends of each fault, and reads each back before, after and in each calm | `AttributesDropped`, `OwnBudgetIgnored` |
| Replicas and snapshots | `ReplicaCheck`, every 40 s | `DatedByEachReplica`, `TickNotRestored` |
| Logs and advice | `LogWatch` | `ServiceThrows`, `PriceNotFinite` |
| Servers' time | `ClockCheck` | None; lies in `CheckerTest` cover what it excuses |

## Choices

- **Replicas are sampled, and not compared at each entry.** A snapshot of a shard holds its kind's network, so one for each of a seed's tens of thousands of entries would cost more than the seed. Sampling
  took 7% of one profiled seed. A difference that a later reading overwrites within 40 s can be missed.
- **Snapshots are restored into a spare server** in a simulation of its own, through `StateMachine` alone. The product gained only `IndexNode.groups` and `Group.appliedIndex`.
- **The log is read from the standard error stream.** A logging provider of the lab's own would have had to be chosen before the first logger, and would not reach the private class loader of a planted bug.
  Only every power of two of advice's resets is logged, so `Advice` also keeps each thread's last.
- **The town's queries grew by a quarter,** with default confidence and with `max_age_s`, since `confidence=1` yields no predicted match. The old lines keep their rates. The old faults' plans are the same.
- **At first the log's planted bug went uncaught,** because the lab's tests had no logger. They have one now.

## What is excused

- Ages, while a server that could not have known keeps a wrong time: one of fewer than three, or one that started wrong. Seeds showed a lone server understating ages by 6 s after a start 5.5 s ahead, and by minutes
  with the only other server down. Nothing tells such a server the time.
  Seed 10900026 added half of the servers being wrong at once: two of three clocks jumped 48 s and 53 s ahead together, which is just how a suspend looks. Ages were then 6 s too young, and the servers
  stayed 48 s ahead after both clocks were set right. An independent check found that excuse far wider than its reason. It is gone, and [the servers were fixed](bugs/wrong-peer-denies-suspend.md).
  A wrong time stays excused while every server is paused: in seed 14000056 a lone one that had started 8 s behind answered as it woke, before the check next looked.
- A removed sensor in an answer, if a restore ended after its removal began. The manual says that it comes back.
- An armed sensor's reports between the lowering of its budget and the next probe that it hears, against the new budget only. With a budget lowered to 1, seed 10500032 had the report by which the sensor learnt that its
  arm was dropped, and then a read, which [could have waited](bugs/lowered-budget.md) and now does. In seed 10600052 its gateway was cut off, and it made two. It was keeping to terms that it had taken before, and nothing could reach it sooner.

## Seed 7100016

It broke the monotonic check on 2e00d0d, and does so again on that commit. An armed dock moved to another gateway while its old one was down. The new gateway read it plainly as #192, as the design says, and 192 s later its old arm
sent report #129 to the old gateway. No answer showed that report, and no client saw a number fall. The check was wrong: it took any probe that a sensor heard for the end of its arm.

It now orders a report to a former gateway against that gateway's own last contact. A report that outlives a probe through its own gateway still fails, and so does an answer that shows the old report after the newer reading.
An independent check read the change, and found it as strict on what clients see.

## What they found

`bug-suspended-leader-dates-report.md`, `bug-suspend-under-wrong-clock.md` and `bug-leap-defies-fresh-reading.md`. The read-backs also met `bug-request-during-write-off.md`.
