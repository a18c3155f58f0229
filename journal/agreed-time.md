# Which time a server goes by when no majority answers

## The problem

The manual promises that a minority of wrong clocks does no harm. That held only while the servers with true clocks kept running.
An independent check of requests' records broke it twice on real servers: with [a restart beside a dead server](bugs/restart-takes-outvoted-clock.md), and with [two deaths among seven](bugs/slow-clocks-win-beside-dead-servers.md).
Four earlier bugs of this shape had each got a rule of their own, so this time we wrote the property first: in clusters of 3 to 9, under random deaths, restarts and reboots,
every server that gives ages has the true time, and none sees a step back. `MinorityOfWrongClocksTest` failed in 23 of its 35 cases.

There were three causes. A sample of four servers could make a majority. What a majority had found was lost in a restart. And with nothing known, a server guessed at once.

## The rule

The first of these that applies decides.

1. A time that most of **all** servers keep by themselves. Servers that were not asked count as silent.
2. A time that had such a majority, by this server's memory or another's, while the silent servers could still give it one. An outvoted server passes it on too.
3. Of the times that could have a majority, those of the clocks with the best standing, and of those the latest.
   A clock is *upheld* if a majority agreed with it and it has run on without a step or a reboot, *outvoted* if a majority differed, and otherwise unknown. The standing is saved when it changes.
4. If no time could have a majority, as in a pair, the latest.

A server that has no time yet waits in two cases. It then gives no ages, reads no sensors and holds pushes.

- It hears only outvoted clocks, and most servers are silent. That lasts until another server returns, the lost ones are removed, or it leads a group alone.
- Step 3 would be a guess, and no server that it hears has made one yet: clocks of equal standing differ, or most servers are silent and no clock is upheld. That lasts at most 60 s.

## Options

Only the last was built; the others fell to the cases named.

| Option | Verdict |
|---|---|
| Only let an outvoted server pass on the time that it goes by | Mends the first script, but not a restart of both servers. |
| Count a silent witness as one that differs | Mends the second. But a cut-off server of a thousand would ask all the others in every round. |
| Save the offset from the agreed time, and apply it after a reboot | A reboot often sets the clock right, and the offset would then make it wrong. A standing only ranks clocks, and moves none. |
| Let the most numerous of those heard win | Three slow clocks beat two true ones, and ages are too young. |
| Give no ages at all without a majority | A cluster that has healed around the loss of most of its servers would be blind after its next power cut, with every clock true. |
| **Standing, and a bounded wait** | All 35 cases pass. |

**A wrong guess.** At first a clock stayed upheld as long as its own time had not stepped. `SuspendWithWrongClockTest` showed that a step back of the wall clock can hide a suspend, so a leap ends that standing too.

## Cost

- After a power cut, servers that are fewer than half of the cluster give no ages for up to 60 s, though their clocks may be true.
- A server that starts now gives ages after the first answer only if that comes with a majority's word. Otherwise it waits for the round, up to 1 s.
- After a start of all servers, about 32 of them ask all the others every 2 s until one finds a majority.
- One small file, and four fields in an answer. A server of 0.3.0 ignores them, and its clock counts as upheld or unknown.

## What no rule can reach

Take five servers. One is dead, the others reboot together, and two of them come up with clocks that have never been wrong before. "These two are 120 s ahead" and "those two are 120 s behind"
give the same files and the same messages. After the 60 s the later time is taken, by which evidence is oldest. If that was the wrong one, the shards drop their dates when the fifth server returns.
In the same way, a minority that boots with one new error, and hears nobody else for 60 s, goes by it.

[Gateways can show](gateways-as-witnesses.md) that a guess is behind, and the shards then drop their dates.

A guess must still give no wrong label. So a leader logs by how much its time may be ahead, and a push that differs from a read or report, and seems earlier by less than that, leaves its sensor unchecked.
It was dropped before, which `WrongClockAtStartTest.shouldNotMatchAgainstALaterPushWhileTheTimeIsAGuess` showed. That covers a pair with one fast clock too.
A move is still dated by the guess, so the pushes of that span after it are dropped, and its sensor is unchecked meanwhile.
