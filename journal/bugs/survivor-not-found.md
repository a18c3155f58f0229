# A recovery could not reach the survivor that it had chosen

**How it showed.** In seeds 10120 and 20189 of `RandomDisastersTest` three members of a moving group were lost, and it went on from the newcomer. Every run of `recover` then failed, and the cluster stayed closed.
So it did with a survivor that had been replaced before the loss.

**Cause.** A call tries a group's members in the map's order, and gives up after three silent ones. So did the call by which the map's leader would have put the list right.

**Fix.** Before a group is forced, the servers that still have a replica are put first among its members.

**Test.** `RecoveryStateTest.shouldGoOnFromASurvivorThatIsNoLongerAmongItsGroupsMembers`, which fails without the fix. Both seeds now pass.

**Checked.** In some of an independent check's [40 seeds of two recoveries](second-recovery-forgets-loss.md), a server that had been replaced came back just as others were lost. Every recovery finished at its first run.

**Cost.** One more change of the map in a recovery.
