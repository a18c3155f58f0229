# Lost servers that were only paused went on as the old cluster

**Found by** reading the code, while the wait for a survivor was put back.

**How it showed.** In the simulation, four of five servers were frozen through a recovery, and woke while the survivor was away. They gave complete answers.

**Cause.** Only a process that starts asks whether it has been written off.

**Fix.** A process that wakes after 30 s asks too. See [the wait for holders](../waiting-for-holders.md).

**Test.** `LeftBehindTest.shouldMakeLostServersWaitThatWereOnlyPaused`
