# Checking the last changes before 0.3.0

An independent check read these changes and tried to break them. It found one wrong answer.

## Two tests that were changed after they failed

**The check of watches (666e4fb7) was wrong, and hid no fault.** We ran seed 19,000,000 with the old check. The watch sent its rejection 262 ms after a report arrived. The report's repeat came 2 s later, and the check wanted the row sent again.
Only copies that arrived count, so a lost first copy excuses nothing. `contactMillis` has no other caller. The new `WatchCheckTest` has the repeat, and catches a watch that ignores a report or the repeat of a lost one.

**The scan in `BruteForceTest` (86aee51e) was wrong too.** The manual says that a label goes by the rounded probability. The scan rounds with its own arithmetic, and keeps its seeds and its exact comparison.

## `top`

86aee51e was incomplete: we found [another way to skip a nearer verified match](bugs/top-skips-behind-late-match.md).
The three seeds that its page leaves failing break nothing that the API states, since a late match "may" give way or keep its place. The exception is seed 1018, where one kept its place though it was not the only one. That answer still listed the likeliest sensors.
The guide to searching did not mention giving way, and now does.

## Read, but not run

| Commit | Finding |
|---|---|
| 2b41719b, whose connections are closed | It protects a connection once a request has named its caller. New ones all count as one caller, and as idle while their request lies unread, so a flood that keeps dialling can still cost others theirs. [The flood](checking-rows-http-and-watches.md#the-resets-in-an-overload) was not repeated. |
| 7bbb15e6, lent buffers | Safe. `SocketWriter` and `Http2Replies` send or copy a piece before anything can make another. |
| 5aa8ed18, repeated searches | Bounded, at one job for each group. A search that also serves a new watch can still be refused. |
| 04c3e5cd, the brief wait | No fault. The wait grows again after the first waiting search that meets no busy gateway. |
| 162b5577, a watch's charge | It is charged 0.25 queries a second. [The last timing](speed-of-0.3.0.md#watches) gives about 0.12, beside other traffic. |
| 719c7711, the wait for a ticket | No fault |
| da962dee and d8be9c88, the order of pushes | No fault. The last report is in snapshots and moves, and is dropped with its sensor. |
| Two proposed fixes, for [a missing age](bugs/predicted-without-age.md) and [a revived time](bugs/restart-revives-wrong-time.md) | No fault, beyond the limits that their pages name |
