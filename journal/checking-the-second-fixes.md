# Checking the second set of fixes

Each check was made by a model that had written none of the code, on real processes. [The earlier ones](checking-0.3.0-and-its-fixes.md) have their own page.
The machine had 32 cores and a load of up to 270, so none of this clears a bound on time.

## Three checks of the first fixes, on e07be231

| Part | Finds | Made by a fix | What held |
|---|--:|--:|---|
| The core, with records of requests | 7 | At least 1 | Five records under faults showed no further bug. Its ten cores were 35% idle on average, and the host took 18%. Many promises were not checked. |
| Clients and connectors | 14 | 9 | Watches and the bridge through 19 rounds of faults, and 35,000 fuzzed messages |
| The operator's tools | 3 | 3, by reading | Five runbooks as written, and an upgrade of 28 steps under load, with returns to 0.3.0 and recoveries between mixed releases |

Two real hours were counted at the devices, and **neither had a 31st contact.** In one, servers were killed and paused beside five shared devices. In the other, 24 of 24 docks were armed for over 40 minutes.

## Replays, on e07be231

| Scenario | Result | Before |
|---|---|---|
| `harborline-day`, seed 792379 | 2.967 contacts a sensor-hour, and no failed hour | 2.96 |
| `storm-front` | 42,865 extra contacts in the worst minute. The same two gates fail, and no other. | 35,980 |

The storm's earlier figure is the one that the manual had, and was not measured again on 0.3.0. Forecasts have changed since e07be231, so both must be replayed.

## Checks of the second fixes

| Part | Finds | Made by a fix, or in a new mechanism |
|---|--:|--:|
| Connectors and searches | 11 | 8 |
| Tokens, limits, recoveries and the map | 5 | 1 |
| Restores and budgets | 5 | 3 |
| Order, clocks, forecasts and disks | 4 | 3 |
| Replication beside bad disks | 0 | 0 |

The worst was [a fix that lost data](bugs/replaced-token-takes-upgraded-cluster.md), which was undone. Two others came from fixes that were each right alone: the bridge and the shard had both learnt to handle a time in whole seconds.
Most of the corrections of these finds have had no independent check. Nor have slow readers, blind watches, the clients' watches, steps forward, or calibration across restarts.

`lab/upgrade` from 0.3.0 to 5e5429e5 had no failed or incomplete query in 72,129, though three gates of quality did not pass. 5,664 simulated power cuts beside bad disks lost no write.
On that commit 190 scripts of `lab/bugs` held, and two open ones failed. `bridge_behind_paused_broker` failed in its set-up, which was not traced. The run was stopped before the rest.

## Tests that changed

The checks found the others as strict as before, or stricter.

| Test | Verdict | State |
|---|---|---|
| The burn's floor on contacts | Looser | [Put back](mending-the-burn.md) |
| `UnequalServersTest` | It now allows moves between large servers in its first 330 s. Its author found that the old form forbade a documented move, and failed 11 of 16 seeds. | Stays. It has not been tried against a planted bug. |
| `FailoverTest`, for stuck servers | The count of repeats moved to a virtual clock, with a tighter bound, but no longer uses the real client. | Stays |
| P43 in the promise check | It excuses a 503 within a second of that server's pauses, which is narrowly looser. | Stays |
| `FarCitiesTest`, `PushingFleetsTest` | New cases, whose first limits were loosened after a run: from 0 to 5 of 500, and from 3% to 5% | Stay. Both fail without their fixes. |
| `SharedReplyTest` | A fault is dated 2 s after its sample, and not 1 ms. | No second reader |
| `OperatorCommandsTest` | It gives the new step `keys restore`. | No second reader |

## Leads that nobody has run

- A rescue of written-off files with the server's real credentials folder raises its note of the generation.
- A lost server with a full disk cannot set its data aside, and may outvote the survivor among an empty server's seeds.
- By reading, `Resumption` checks no token, and the controller stays busy if one of its tasks throws.
- `StrandedEntries` waits if logs diverge over 4 MB past the commit index, and should refuse entries from before that index.
- A rounded history freed a stuck gauge once. Just after a recovery, a lone survivor answered a revoked key with a 503.
