# One server dead, and another restarted

**How it showed.** A server died, and another of its group restarted before the first was dropped. The group waited for the operator, whose only way on was a forced recovery.

**Cause.** The gate asks every voter, and [must](../restart-gate.md#why-three-replicas-cannot-reach-17): for a crash, the same messages and disks can come from a run in which only the dead server has a write.

**Fixes.**
- A server that gets SIGTERM calls the other voters of its groups. If one is silent it waits, within its usual 3 s, for that voter's removal, and leaders drop after 1.2 s instead of 5 while any voter is stopping.
- After a crash, `servers recover --lost` forces the group from the more complete of the two that are left, which loses no write.

A first fix also let the gate count the lost server as an empty disk, so that the two would elect with no forcing. No command ever called it, and it is deleted with its tests. It would have spared
the budgets, but if one of the two disks were an old copy, the group would go on with ledgers and numbers turned back, and nobody told. Forcing is safe then too.

**Tests.** `DeadThenRestartTest`. Its orderly stops fail 6 of 6 with only that fix taken out. It also recovers after a crash.

**Checked.** An independent check stopped and restarted a server up to 6 s after another's death, under writes, on 40 seeds. Nothing broke.

**Cost.** SIGTERM can take its full 3 s while a peer is silent. A server that was only paused for over 1.2 s just then is dropped, and those groups wait for the stopped one to return.

**Open.** A *crash* within 5 s of a death, and a death while a server that was paused is still dropped, wait for the operator. Each has a test that is expected to fail. The first has no safe fix with three replicas; the second is the price of dropping, without which every restart beside a dead server would wait.

**Outcome with more servers.** Groups of four and five [go on beside one silent voter](../five-voters.md), so the first case is closed from four servers on, and the second from five. `FiveVotersTest` and `FiveCopiesTest` check that.
Both stay open for groups of three.

With [control seats](../control-seats.md), the same holds if the restart is a power cut, or if the map still lists two dead servers for the group. `ControlSeatsTest` has both.
