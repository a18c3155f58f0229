# Three failures among five voters within seconds need the operator (open)

**Found by** the burn, in [seeds 20000019, 20000029 and 20000041](../control-seats.md).

**How it shows.** Two of five voters die for good. A third loses power 1.5 s later, and restarts with a good disk. A majority is running, but it elects no leader until a dead server returns or the operator [forces a recovery](../../docs/operating/runbooks/no-leader.md).

**Cause.** The group has had no time to drop the dead voters. The restarted disk may be an old copy, so those three may have held a write that none of the living has. [The restart gate](../restart-gate.md) therefore waits.

**Not fixed.** No rule that allows for old disks can safely go on here with five voters. It would take seven. The recovery loses nothing if the disks are good.

**Test.** `ThreeFailuresOfFiveTest.noOperatorIsNeededJustAfterTheDeaths` is expected to fail: there is no leader after 30 s. With 15 s before the third failure, the case passes.
