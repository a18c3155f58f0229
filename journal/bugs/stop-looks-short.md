# A clock that was behind made a long stop look short

**How it showed.** Found by reading the code, then shown in the simulation. Two servers were written off, and started with their wall clocks at the time when they had stopped, as on a machine without a battery.
They took that for a restart, served as the old cluster, and a write that they acknowledged was lost. Old copies of the map's folders passed the gate in the same way.

**Cause.** `map.held` had only the wall clock. A twin: the recovery looked for the lost servers only at the start and the end of its 35 s, so one could run in between, and its stop then counted from there.

| Option | Verdict |
|---|---|
| Compare the servers' clocks | After a power cut all can be behind alike. |
| Drop the shortcut | Every restart of two voters beside a dead or wiped server would wait. |
| **The machine's boot id and uptime** | Built. They cannot be set, and say nothing across a reboot. |

**Fix.** A stop is short only within one boot, by the uptime and the wall clock both. It is measured up to when the server answers others. The recovery asks the lost servers every second or so while it waits.

**Test.** `ReturningLostServerTest.shouldNotTakeALongStopForARestartWhenTheClocksAreBehind` and `IdleWitnessesTest.shouldNotTakeOldCopiesForRestartsWhenTheClocksAreBehind` fail with only the uptime taken out.
`shouldWriteNobodyOffWhoRanForAWhileBeforeTheMapIsForced` fails without the asking.

**Checked.** An independent check broke it on three real servers, with a lost write in 2 of 2 runs; it tried no wrong clocks or reboots. One lost server was waited for only if the map listed two, but the list keeps a voter that has been dropped. That server came back within 35 s beside
the other voter's empty disk, and served. Now any lost server is waited for. `PowerCutTest.shouldWaitForTheWipedSurvivorOfTwoVotersThatHadDroppedTheThird` fails without that, and the check's script now loses nothing.

**Cost.** Every reboot counts as long, as does every restart on a system without Linux's `/proc`, and the first after an upgrade. That matters only [beside an absent or wiped server](../waiting-after-a-power-cut.md).
A recovery that forces the map now waits its 35 s for one lost server too.
