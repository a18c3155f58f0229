# Checking 0.5.0 and its first fixes

Nine independent checks ran on real, unchanged processes, for 20 to 50 minutes each. Three tried 0.5.0 in parts that nobody had checked. Six read the fixes for its known bugs, and tried to break them.
They shared a machine whose load was often two to five times its cores, so none judged a time bound. None ran for an hour, so none tested the hourly budget in full. All were made by models.

## What they found

| Check | Finds | Of those, made by the fixes | What held |
|---|--:|--:|---|
| 0.5.0's core, on up to eleven servers | 2 | | 69 faults amid 13 merges, device shares across merges, and 2.3 million lines in order |
| 0.5.0's clients and connectors | 9 | | Conditional writes, imports and watches under kills and pauses, and 140 variants of files |
| 0.5.0's tools for operators | 7 | | An upgrade into crews, 42 merges beside full disks, 18 power cuts, and `keys confirm` |
| The fixes to pushes, the feed and watches | 5 | 2 | A roll from 0.5.0 forward, back, forward and finalized, in which 192,800 pushes had one line each. 66,000 random sets of pushes. |
| The fixes for devices | 8 | 3 | 307,000 messages through Mosquitto with kills and cuts, and real Leshan and libcoap devices |
| The fixes to restores and readiness | 3 | 2 | 1,500 restores into registered sensors, a recovery across a merge, and 18 restarts that went by `/readyz` |
| The fixes to searches and overload, with the promise check | 3 | 2 | 184 faults on three and five servers with no acknowledged data lost, 10,000 requests in overload, and 0.5.0's clients |
| The fixes to forecasts | 4 | 1 | 386 of 398 random fleets, and a rolling upgrade |
| The fixes for those finds | 2 | 2 | 240 delayed writes, 633,542 pushes beside moves and faults, and three drains |

Each find has a file among [the bugs](bugs/README.md). So the fixes made twelve new faults that these checks found, and a few more that the test suite and the burn found first.
Most of them were on the safe side: a doubt, a refusal or a second line where 0.5.0 had none.

The promise check broke P57 once, on five servers with saturated cores: a stop took 9.05 s, where 8 are allowed. Five notes of the stricter checker on P108 were not traced.

## Tests that changed

These checks also read the existing tests that the fixes had altered. They judged the rest to be as strict or stricter.

| Test | Verdict |
|---|---|
| `OneDock` and the tests on it | They now run version 11. Only `ReleasedLogTest` covers version 10, by replay. |
| `fleet_traffic.py` | Weaker: it no longer sends a time in whole seconds. |
| P180 | It judges all pushes, but no longer says that each has only one line. |
| `checks/forms.py` | Weaker for a group whose best row is unchecked |
| `WatchCheck` | It excuses a little more, rightly, since its old bound was unsound. |
| `ConnectionPartsTest` | One assertion has no direct successor. It was of the flag that caused [the lost messages](one-exit-for-a-message.md). |
| `EveryFieldTest` | Stricter, but no sensor in it has the default daily limit now. |
| `UnevenClusterTest` | The old test was wrong, since a dark zone keeps its places for ten minutes. The new wait is a little loose, and a seed that it does not use, 39, still fails. |
| `FeedFilesTest`'s seeded case | It keeps three of twelve seeds, for time. The other nine pass too. |

We first let `StoredSampleAfterMoveTest` count the planner's own reads, and a check found that weaker. Earlier reads no longer count, and the test searches until the gauge's rest is over and it is read. Nobody has read that last form.

## Leads

These were read from the code or seen once.

- A cramped draining server may delete files of the feed that it still owes. One that stops with files for which the others have no room is still called `drained`.
- A leader that is cut off from the metadata trims the feed by settings that have since been raised.
- If a broker's full window passes for an empty queue, the bridge may state its coverage too early.
- A cached reply for an undeclared row can reach a declared sibling as new. A device behind nginx that answers the query with a 500 gives no reading, and `status` does not name the query.
- A cluster that took over with one backup accepts a later one from the same 17 s of tickets, and keeps the old budgets. A new id on the same device, behind another gateway, is not held back.
- A server that a group would fill, but that is not yet full, might never be ready. A cut of 5 to 8 s can end before a server notices that it has lost its votes.
- A request of 10,000 pushes for a sensor that is moved 30 times a second takes 10 to 28 s.
- The slowest 429 in an overload took 14 s.
- Calm, scattered districts get three times the reads that 0.5.0 gave them. `expected` can run to 750 m after a step of 1 m, in 0.5.0 too.
- `import` misses optional fields in a JSON wrapper, such as `sensor.reads_per_hour`. A follower that starts while its publisher gives a 404 doubts no station.

Nobody tried the map's fixes in a browser but their own tests.
