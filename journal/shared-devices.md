# Sensors that share a battery

## The problem

Two URLs for one device made 32 contacts in 29 minutes. Its sensors are usually of different kinds, so they are in different shards, and their ids hash to different partitions of the directory.
A ledger across shards would put a second group on the path of every probe. So the 30 are divided at registration, and each sensor keeps its own ledger. What is left is to keep a sum under 30 across groups.

## Options

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Look up the other sensors, and then write | Two writers both see room. There is also no index by device. |
| Keep shares in the map | Every server caches the map, and a city may have a million devices |
| Record the intent, then claim, and abort if refused | An intent could then fail. Every reader, sweeper and recovery relies on being able to finish one. |
| Claim, write, and have the writer release the old share | A writer that dies leaks its claim for ever. A timeout cannot free it, since the writer may only be paused. |
| **Claim, write, and let the device's partition find out the truth** | Chosen |

A claim only ever raises a share, and marks it as unsettled. The leader of the device's partition then reads the sensor. If the sensor has not reached the claim's version 30 s later, the leader records a write that changes nothing, which takes that version
away from the lost writer. If the true budget is lower, it waits 61 minutes and then settles, on the condition that nothing has claimed since. One path thus covers lowering, removal, a move to another device, a lost race and a dead writer.

## The hour

A time of release stored in the row would rest on wall clocks, and no promise may. The wait is a timer on the server that looked. A restart begins it again, which only costs time.

We also considered granting a freed share at once, and starting the taker's ledger an hour in debt. That is friendlier, but a sensor would be accepted and then silently never read.

## Forced recoveries

A partition that is rebuilt from a lagging replica, or from nothing, lacks claims for sensors that the shards still have. Each table stores the recovery epoch in which it was last counted, and grants nothing in a later one.
At first, only the next write that named a device started a recount. That left two ways over 30, and `RecoveredSharesTest` and `StaleShardTest` show both:

1. A recovery forgot thirty sensors that had just been read, and their shares were granted again.
2. A shard went back to a sensor's older budget, after another had taken the difference. The sum stayed at 45 for good.

| Option | Verdict |
|---|---|
| Rely on lost ledgers counting as spent | That empties one bucket. Thirty forgotten shares of 1 can spend the whole hour in a second, so only a whole hour of rest is safe. |
| Refuse new shares for an hour | A restore follows most recoveries, and would bring every such sensor back with no budget. |
| Rest every sensor with a device whose ledger is lost | All that are registered after any recovery or restore count as lost, for ever. |
| Cut budgets inside the recovery | Closed rows cannot be resolved then, and a mended sensor has already taken the recovery's one version. |
| **Rest those in doubt, and recount at once afterwards** | Built |

A forced shard rests its sensors that have a device. A forced partition drops its table, since an entry that is too high would crowd out a true one, and keeps one stand-in share that no sensor has.
The sweeper frees that after an hour like any other, so there is no second timer. Until then a share that is granted there rests too. The recount claims like any writer, and cuts a budget that finds no room.
Where the partition is intact, that gives exactly the budget that was lost.

Our first stand-in had one name in every partition. Its release was routed by that name's hash, so all partitions but one kept it for ever. The test of the hour's end caught that.

The recount now also runs in clusters with no devices, and costs one listing of the registry for each recovery. If it takes longer than the hour, [the rest goes on](bugs/stuck-recount-doubles-share.md).

## Arms

A sensor with a device cannot be armed. A removed sensor's arm cannot be cancelled, and an arm's repeats alone can exceed a budget under 6, so small shares could not be kept.

## The cost of registering

On one server that shared two cores with `import`, 30,000 sensors took 7.0 to 11.2 s with a device for each pair, and 7.0 to 8.8 s without (three runs each).
