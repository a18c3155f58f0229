# The map, placement and recovery

## The map is a table with one command

Each operation could have been a command with its own checks in the state machine, and each would have needed its own guard
against a late duplicate. Instead the only command is a compare-and-set of several entries, and the checks run on the server
that took the request. Entries carry the version that last changed them, so a cache asks for "everything since v".

Caches follow by one long poll at the map's leader, and send it one heartbeat a second that describes only their own replicas. We
chose that over a reply to each heartbeat, because a write waits for the map after every split, and a revoked key should not linger.

## One controller, with no memory

The first plan had each group's leader drive its own splits and moves. Leaders that choose at the same moment would all pick the
same emptiest server, and a limit on the rate of rebuilding needs one place to count. So the map's leader does it all: a pure
`Balancer` writes where groups should be, and repeatable tasks take them there. A new leader needs only the map and one
round of heartbeats. The other plan was not built.

Measured in simulation, with shards of 50 sensors so that the number of groups is realistic. Copying therefore takes no time
here, and the figures show only the control plane's own delay. The server killed is the map's leader, and 30 s of each
time is the wait before it counts as dead.

| Servers | Groups | Sensors on a server, least to most | Idle traffic a server | Three copies again |
|---|---|---|---|---|
| 4 | 111 | 3,724 to 3,806 | 16.6 kB/s | 51 s |
| 40 | 119 | 343 to 414 | 3.4 kB/s | 33 s |
| 200 | 423 | 255 to 340 | 2.8 kB/s | 34 s |

Traffic follows the replicas that a server holds, not the size of the cluster. A later run, at `8c78ad0`, kept that number
the same and went further. Its map leader lost power, so no connection was reset.

| Servers | Groups | Replicas on a server | Idle traffic a server | Whole answers again | Three copies again |
|---|---|---|---|---|---|
| 20 | 38 | 5 to 10 | 2.6 kB/s | 1.25 s | 35 s |
| 550 | 1,045 | 5 to 9 | 2.6 kB/s | 1.25 s | 36 s |

The 550 had all joined after 1.3 s, were healthy 6 s after the last registration, and served again 2.5 s after all lost power.
A simulation has no TLS, and three changes came from asking what it hides. A count over the whole city opens a connection for each
shard, so handshakes left the network loop. A survey allows time for them. And the map's group, which that run had moved, now
stays where it is, since every server must connect to its leader. None of the three was measured alone.

## Wrong guesses

- **"Only servers below the average need more."** With zones, a whole zone can be above the average and still uneven within
  (reasoned, not seen).
  Any server may now be a target, and the search stops after three fruitless ones in a zone.
- **"A move can simply wait for its servers."** The fault simulation killed a server 50 ms into a drain. The move kept the dead
  server in its goal and never ended. The goal is now first cut back to what living servers can reach.
- **"Lost servers can be dropped one at a time."** After a forced recovery on real processes, only 11 of 28 groups had three copies
  25 s after two new servers started. Each group, rid of one lost server, was waiting to copy itself to the other.
- **"A seedless server that finds no cluster may create one."** It may be a wiped first server whose `--create` was left in a
  script. It now listens for 3 s first, since a living cluster calls it.

## Going on after history is lost

A forced recovery and a restore have the same problem: contacts and sequence numbers that nobody remembers. Both raise one floor
in the map. Shards that are told of it, and every sensor registered afterwards, start with a spent ledger and number from the
floor. So a backup needs no tombstones and no ledgers, and need not be a snapshot of one moment.

A fixed jump above the backup's highest number is not enough. Restore one backup twice, and the second cluster repeats the
first's numbers. Nothing but time tells the two apart, so the floor is also at least the wall clock in microseconds. That is the one place
where a promise leans on a wall clock, and only in that case.

A recovered map may be older than the caches. The recovery hands it the newest cache that it can reach, and jumps the version
by 2^32 so that every server takes the result. Then the directory and the shards are compared, and the higher version of each sensor
wins. That is also how a directory partition with no replica left is rebuilt.

**The first version of this destroyed data.** Eleven of 10,000 fault seeds lost a whole range of acknowledged sensors, though
only one server had died. Recovery asked the servers what they held, and read the map afterwards. The dead server made that survey take
1.5 s, the map had just come back, and a waiting split ran in between. Its new shard was in the map and in no report, so it was
taken for lost and replaced by an empty one. Now the map is read first, and a group is touched only if two surveys, 5 s apart, find it
unchanged and without a leader. Looking for the same mistake elsewhere found two more: a server reported before it had loaded its replicas,
and a takeover took a survivor that was slow to answer for one without a log.

## Copysets, and neighbours together

Each new replica went to the lightest server. So nearly every pair of servers in a small cluster shared a group, any two failures
stranded one, and adjacent shards were seldom on one server. `ModelCity` runs the balancer alone over a clumped city, with circles of about
280 sensors.

The figures are for ten million sensors of one kind, five seeds, and moves that finish within a round.
A query crosses if a holder of its centre lacks a shard that it touches. Real servers were not measured.

| | Lightest server first | Copysets |
|---|--:|--:|
| Crossing on 20 servers, against a target of 10%: loaded at random | 24% to 29% | 6% to 10% |
| Loaded district by district, in three zones | 28% to 31% | **13% to 14%** |
| After growing to 31 servers, either way | 26% to 31% | **9% to 14%** |
| Replicas copied in that growth | 281 to 316 | **429 to 519** |
| Rounds to repair a death and even out, each a second or more | 2 to 3 | **6 to 16** |
| On 1,000 servers with 12 replicas each, one seed: servers that share a group with each | 20.7 | 2.7 |
| The chance that two deaths within a repair time strand a group | 2.1% | 0.27% |
| Such incidents a year, if each server dies twice a year at random and repair takes 32 and 36 s | 0.084 | 0.012 |
| Replicas copied after loading, of 12,243 | 133 | **1,912** |

Three real servers with a core each, 150,000 sensors and 1,000 queries a second were joined by three new ones. All 55,239 answers were whole, with a no-wait
p99 of 24 ms, through the first 98 moves. With 400,000 sensors, 3,000 a second, no warm-up and every process sharing the eight cores, **77%** were. That run had no
control without growth. Each ran once, and neither broke a promise.

| Option | Why, or why not |
|---|---|
| A ring of servers, with each three in a row a copyset | Adjacent runs would share two servers. But with zones the ring must alternate, and one new server then shifts every copyset. Not built. |
| Single moves as before, with a cap on each server's partners | The first three servers use up their caps at once, and groups must then seep outward hop by hop. Not built. |
| **Copysets that exist while a group is on them** | Nothing new is stored, and an old cluster drifts toward them. A move may change all three servers, one at a time, but only if each copy is one that narrows a gap. |

A split's child stays with its parent while those servers have slack. How much matters when sensors arrive district by district, since
the average is still small when the first runs are laid (seed 1, ten million sensors on 20 servers):

| Slack over the average | Crossing: loaded at random | In order | Copies after the load |
|---|--:|--:|--:|
| 15% | 6.9% | 20.9% | 10, 0 |
| 15% and 2 shards | 8.2% | 15.2% | 51, 2 |
| 15% and 5 shards | 9.7% | 11.4% | 55, 10 |
| 40% | 6.1% | 12.1% | 134, 84 |

We took 40%, but at most 15% and 5 shards. Growth costs about 60% more copies than before, because the old balancer moved the heaviest
shards, wherever they lay, and this one moves the ends of runs. A dead server's replicas are rebuilt on fewer servers, and so more slowly.
Nothing joins runs again once they are cut.

Our first comparison used 24 servers, and showed the old balancer with perfect copysets. With a multiple of three, "the three lightest" are
the same three every time.

A shard's weight now counts the time and the rows of its queries beside their number. Time alone would chase a cold or busy server's
slowness, moving shards off it and back, so it is a third of the measure. Rows stand in for bytes. We did not measure what this gains.

## Not done

Shards never merge, and the number of directory partitions is fixed at creation. Balance took all servers to be the same size, until [it was redesigned](desired-placement.md). Hot
places get no read-only replicas. Changes to the map travel and are saved as differences, but each still copies the map's index in memory.
A split that only the lost majority of the map knew of is not rediscovered from the shards.
