# A server briefly took one other server's wrong time (fixed)

**How it showed.** Burn seed 25004107, on 3854176d. One server started with its clock 9 h 28 min ahead, just as another's disk was damaged. Six seconds later one row was a predicted match with an `age_s` of 34,109,
which is that offset. The check of labels failed once. The logs show a server that went by "the others'" time for a moment and then went back, after which four shards dropped their dates.

**Likely cause, not traced.** Where no time has a majority among those who answer, `Agreement.choose` takes the latest. A search that is labelled before that step and aged after it would give this row.

**Effect.** The age was too old, and not too young. The sensors of those shards were unchecked until they were read again. There is no test but the seed.

**Cause, traced.** The guess was half right. We ran the seed on 3854176d with every choice of time logged, and found two faults.

1. The row came from the server with the wrong clock itself. It heard two right clocks, and the fourth server was down. Two of four are no majority, so it took the latest time, which was its own, for 109 s.
   The two others stayed right, because they remembered that a majority had confirmed their time. A server that has just started remembers nothing.
2. When the fourth came back, the first answer that it got was the wrong one. It went by that until the round ended. This was the "moment" in the logs, and it had no part in the failure.

| Option | Verdict |
|---|---|
| Take the time that most of those who answer keep | Two machines that boot equally far behind would outvote one right clock, and make ages too young. |
| Give no ages while no time has a majority | Two servers whose clocks differ would never read a sensor. |
| **Servers say whether their time was confirmed, and others may take that up** | Built. It is the rule that running servers had, and it still needs the silent ones to be able to make up a majority. |

For the second fault, a starting server no longer judges by its first answer. It gives no ages until that answer agrees with its own clock, or the round has ended, which takes at most 0.5 s.

**Test.** Two cases of `WrongClockAtStartTest`. **Left.** If all have just started and too few answer for a majority, the latest time still stands, which errs toward ages that are too old.
