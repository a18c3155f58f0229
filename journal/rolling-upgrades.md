# Upgrading one server at a time

**Problem.** Up to 0.2.0 every upgrade stopped the whole cluster. A number in each frame kept releases apart, so a cluster that was upgraded one server at a time was down from half-way until the end. There was no way back but a restore.
Beside that, each change to how an entry is applied had its own flag in the entry, and a server recognised old commands by the shape of their requests.

**Needs.** Two releases must share groups. Nothing that the old one cannot read may be sent or stored until the operator says so. Replicas must change their rules at the same entry. A later change should cost one line.
[The contributors' page](../docs/internals/versions.md) describes the result. The other options below were reasoned through, and not built.

## Where the cluster's version lives

| Option | Why not |
|---|---|
| In the map, like a setting | This was the first plan. But a shard's follower gets an entry from its leader, while its copy of the map comes another way and may be late. So an old server could meet a new entry before it knew. A forced recovery can also turn the map back, beside shards that are not. And a check at the start must not wait for the map. |
| In the map, and in each frame too | The frames then do all the work, and the map only adds a second truth. |
| **In each frame, and in the folder's `server` file** | Chosen. New data can reach a server only in a frame, so the version always arrives with it or before it. |

A server saves a higher version before it takes a frame of it, and drops frames meanwhile. For a joining server that costs one fsync. At a finalization it would cost every server one, under load, so finalizing first has each server save the version without using it.
In the first run below, the three servers changed within 5 ms of each other.

## How a group changes at one index

| Option | Why not |
|---|---|
| A command to each group, and the version in each snapshot | Three state machines would need it. So would every group that is created, split or rebuilt later. Finalizing would wait for every group to have a majority. |
| **The leader writes its version into each entry** | Chosen. It takes two bytes an entry and no state. A leader's version is at least that of every entry that it holds, so the numbers in a log never fall. |

No change uses `Group.appliesBy` yet, since pushed readings could be refused at their entrance. `VersionSwitchTest` checks it with a replica that is cut off during the change, and with one that replays its log.

## Cases that shaped it

- **An empty folder must have no version.** Its release's oldest version looked like a fine default. But an empty server two releases ahead would then have raised a whole cluster just by calling it.
- **A server that a recovery wrote off may have finalized** on its side of the split. Its frames are refused by their epoch before their version is looked at, and it forgets its version with its data. Otherwise it would have made the survivors exit as too old.
- **A dead server must not block the upgrade.** Among a thousand machines some never boot. Those that count as down are left out and named, and are turned away if they return with the old release.
- **A server of the wrong release exits.** One that stayed up would look cut off, and give incomplete answers.
- **A wrong guess.** The first version dropped every frame that had a higher version, even on a server that had already saved it. That would have undone the point of saving it first.

## A real roll

`lab/upgrade` ran three servers with 20,000 sensors at 200 queries a second for six minutes, with registrations, moves and a split. The new build was 65329d2f, in which pushed readings need version 8.
The old build was the same commit with that change and the three commits of pushed readings reverted (a6c212fc to e3fdda5d), so it spoke only version 7. The script rolled forward, back and forward again, finalized, and then tried the old build on a finalized folder: ten restarts in all.

| Cores for servers, field and load together | A restart, until `healthy` | Queries | Failed | Incomplete | Promises broken | Slowest 1% without a wait |
|---|---|--:|--:|--:|--:|--:|
| 2, on a busy machine | 27 to 96 s | 72,129 | 0 | 27 | 0, but durability was not checked | 313 ms |
| 8 | 7 to 10 s | 72,129 | 0 | 0 | 0 | 16 ms |

**The first run failed.** The traffic ended before the last roll did, and so the script stopped before it read the sensors back. Its 27 incomplete answers came in three bursts: at two of the stops, and as a split's new shard took in a restarted server.
Another 427 queries were refused as overloaded, all in the warm-up before the first restart. Five JVMs, one of them always compiling, did not fit on two cores. The second run had the same builds, seed and load, and is the only other run.
The incomplete answers were not traced further, so a roll on saturated servers may still cost a few.

In both runs a push got a 409 that named `upgrade finalize` while all servers ran the new build, and a 200 afterwards. The old build then refused the folder, and said that it was too old.

## In the burn

Every third seed from 20,000,000 on mixes two releases that differ only in the versions that they speak. It uses the restarts that its faults bring, so the fault model and the plans of older seeds stay as they were.
The first 13 such seeds passed, on one to six servers with three voters, and 13 of them reached the new version. None of the first ten had an old server return after a finalization; `RollingUpgradeTest` covers that.

## Old commands and old servers

A `harbinger` command copies only the fields that it knows, so an old one makes a backup that silently lacks some. The server used to recognise 0.1.0 by a missing `User-Agent` together with one listing's parameters. That would have let 0.2.0 through.
Now the command states the newest cluster version that it knows, and the server compares that with the one in use. So last release's command keeps working until the upgrade is finalized. The check is on the requests that every release's backup and restore make.
An old `export` is no longer refused: what it lacks shows in its header.

The clients had one fallback for old servers: they gave counted matches a second if the answer gave them no time. A version header in every answer could have replaced it. But servers of 0.2.0 answer searches correctly, and refusing them would only break apps that upgrade first.
So the fallback was deleted, and a count with no time verifies nothing.

## Limits

- Nothing checks by itself that a change which needs a version has one. `lab/upgrade` finds a server that halts or a promise that breaks, but it does not compare the replicas of two builds.
- Data of 0.2.0 counts as version 7, so that cluster needs one `upgrade finalize` before it takes pushes.
- If the `server` file is damaged, the folder no longer names its version. An old release then halts at the first newer entry in its log, but would not notice a newer snapshot.
