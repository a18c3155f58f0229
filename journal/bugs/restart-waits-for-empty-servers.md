# Two absent servers that held nothing kept the map down

**How it showed.** With two servers dead or drained, and not removed, a restart of two of the map's three servers left it without a leader for good. `status` said to wait.

**Cause.** Before the map goes on without a leader, all known servers but one must confirm that its membership has not been replaced.

**Why they cannot simply be left out.** These two runs look the same to s0, s1 and s2:

1. s3, s4 and s5 are drained and stopped. The others lose power, and come back an hour later.
2. The same, but the folders are copied. s3, s4 and s5 return, take the map over, and stop. The others start on the copies.

In the second the map must wait. A first version left out every server that the newest map had as down or draining, and went on from the old copies.

| Option | The first run | The second |
|---|---|---|
| Leave idle servers out whenever the voters are intact | Goes on | **Loses writes** |
| **Leave them out only if the folders cannot be old copies** | Waits | Waits |

**Fix.** A holder of the map notes the time in `map.held` every 5 s. Idle servers are left out if every voter is intact, they agree on who votes, all but one ran within 35 s, and no server that answers has a newer map that needs them.
Any change of members reaches two voters, so one that is no old copy would know of it. Otherwise the gate is as it was, and `status` now names the servers and the command.

**Test.** `MapWitnessesTest`, and `IdleWitnessesTest`, which has the second run. Both fail without the fix. The five real servers that first showed it now go on.

**Checked.** An independent check broke it with [copies under 35 s old](recent-copies-pass-the-gate.md). The five real servers still went on when it ran them again.

**Still open.** After two of the map's servers were stopped for longer, or [rebooted](stop-looks-short.md), or at an upgrade, it waits until one of the absent servers starts or the operator [tells it to go on](../waiting-after-a-power-cut.md), which no longer forces anything.
The list of servers that have held the map cannot help, since old copies have an old list.
`IdleWitnessesTest.shouldNotWaitForRetiredServersAfterALongPowerCut` is expected to fail. Removing absent servers avoids it.

An independent check found, on real servers, that the lone survivor of a recovery waits for the lost servers even after a short restart. That must stay: one that returns is given a copy within seconds, so a folder that is
only that old can hide it. The same command now ends that wait without a second recovery (`PowerCutTest`), and removing the lost servers avoids it.
An independent check then saw the command end it in 8 s, with all 513 ids right (1 run).

**Cost.** One small synced file every 5 s, on three servers.

**Outcome.** [Control seats](../control-seats.md) closed it, and replaced the list of idle servers. The map now goes on if most of all servers answer, so two absent ones of five no longer matter, and the expected failure passes.
The two runs above have three absent servers of six, and both still wait.
