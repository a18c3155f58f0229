# Watches

An app that wanted to know of a change had to ask again and again. A flood desk that asks every 5 s gets the same 750 rows each time, and still hears up to 5 s late.
The target was 30,000 watches beside the peak's traffic, a reading delivered within 1 s, and a fifth of the CPU and a twentieth of the bytes of asking every 5 s.

## The budget

Asking every 5 s is 6,000 queries a second. At about 250 µs each that is 1.5 cores, so watches may take 0.3: **10 µs for each watch and second.** A busy sensor is read about ten times an hour, so we expected a watch
of 750 sensors to see two changes a second. Three things follow.

- A watch cannot look at its own rows. Labelling 750 of them takes longer than its budget for five seconds.
- Sharing among identical queries gains nothing. The scenario's queries are centred within 100 m of a place, so no two are alike. Real apps are the same. They must share by overlap.
- One system call for each event takes the whole budget. Events must share their writes, which only HTTP/2 allows.

## The designs

Only the last was built. The figures for the others are estimates from the cost of a row, about 150 ns.

| Design | Estimated cores | Why not |
|---|--:|---|
| Each watch repeats its search twice a second, and the server sends the differences | 7 | It saves bytes, and costs more than polling. |
| Fixed squares of about 200 sensors, each searched again when anything in it is written | 0.26, before any event is sent | Nearly every square is written to each second. A watch spans several squares, so a sensor that moves between two could be added and then removed. That needs memory for each watch and sensor: 22 million entries. |
| Shards push each change to subscribers | Least | It is a second path beside the query's. It would need its own proof that a replica is current, and its own handling of splits, moves and failures. It also misses labels that change by age. |
| **A group of nearby watches repeats one search, and shards return only what was written since** | 0.45 | |

A watch belongs to one group, and a group makes one query. So the query path's own handling of moves, splits and stale replicas covers a watch, and a watch keeps only its counts.
Groups overlap at their edges, which we guessed would double the rows that are followed. Apps do not share groups, so that each is charged for its own work and memory.

**What "since" means.** A table's count of writes differs between replicas, so a server that lacks the shard would have had to keep asking the same one. The number of the log's entry is the same everywhere.
`RecentWrites` keeps the slots that the last 128 entries wrote. In any doubt the shard says that it cannot tell, and the group fetches its whole box: after a registration in the area, a rebuilt table, a split,
or a quorum read with readings in doubt. That one fallback replaces a special case for each.

**Labels that change with no write.** A forecast drifts, evidence ages, and a storm moves sensors that nobody has read. We did not try to predict when each label will flip. The group fetches its whole box every 10 s.
So such a change may come 5 s later than by polling. Every 5 s would have cost an estimated 0.1 cores more.

**Demand.** The group's box holds sensors that nobody watches, so it must not count as demand. Each watch makes its own query once a minute instead. The planner samples queries, and in a busy shard it would often miss a lone watch
for longer than `max_age_s`. So the group also looks for sensors that are due, and makes a waiting search for enough watches to cover them. That needed nothing new in the planner, and no watch can get round a budget.

**Blindness.** A search lists a cut-off replica's sensors as unchecked. For 10,000 watches that would be a gigabyte of changes, and as much again on recovery. So a blind watch keeps its rows, and says so in its status.

## What went wrong

- **A snapshot that is taken while blind** differs from what the group remembers, so the group's later differences would not correct it. Such a watch is compared by itself until a search is complete.
  The clients have the same problem one step further on, and solve it by taking a new snapshot. We found both by reasoning, and each has a test.
- **Too many system calls.** Groups ticked at 21 moments, and the Java client spread its streams over eight connections to each server, as it does with searches. In the first profile, flushing was a sixth of the query threads' time.
  Groups now tick at 7 moments, and streams fill one connection before the next. We did not time the two apart.
- **The search of each minute waited for sensors.** Choosing those reads took a tenth of the query threads' time, and bought readings for an answer that nobody saw. It now waits only when a sensor is due.
- **Refusing late.** On a server of two cores, 5,000 watches that began within 3 s took 30 s and 22,848 refusals to open, since each refusal came after its snapshot had been made. They are now refused first.
- **The checker was wrong once.** It required every reading that a search had ever shown. A forced recovery drops readings from searches too, so two of the first four seeds failed. A row with no reading is now excused if there has been a fault since the search showed it.
- **A small trial cannot measure this.** With 5,000 watches on two shared cores, watching took 127% of the CPU of polling. The compiler alone took 0.28 cores meanwhile, and the two spells with no watches differed by 0.21.

## Results

**The delay and the bytes met their targets. The CPU did not: watching took 130% of what polling did, and the target was 20%.**

We opened 30,000 watches of the peak's reliable queries over HTTP/2, beside its 3,000 queries a second, on three servers of four cores. It is one run on an otherwise idle 32-core AMD EPYC machine.

```sh
bin/harbinger trial scenarios/harborline-peak.yaml --traces traces --seed 60317 --fit quick --format json \
  --pin 0-3,4-7,8-11 --warm-up 20s --duration 30s --sample 50 --watches 30000 --out runs/watches
```

| | Watching | Asking every 5 s | Target |
|---|--:|--:|---|
| Bodies, MB a second | 11.1 (2.0%) | 545 | 5%: met |
| Cores added to the traffic's 2.5 | **2.5 (130%)** | 1.9 | 20%: **missed** |
| From sending a push to its watchers, p50; p99, ms | 271; 511 | | p99 of 1,000: met |
| From deciding on a probe, with the radio's own time, p50; p99, ms | 467; 1,231 | | The radio alone has a p99 of 900 |
| The traffic's no-wait p99, which is 4.1 to 4.4 alone, ms | 6.5 | 4.1 | 10: met |

The watches were opened over 20 s, and none was refused or ended. None of the 300 that were timed went blind. About a third of the watches' CPU was on the shards' and gateways' threads.

It was one run, on a new seed. We also sampled the servers' threads every 10 s. These are cores over three servers, from the last two samples of each spell.

| Threads | Traffic alone | With the watches | With the polling |
|---|--:|--:|--:|
| Queries and HTTP | 1.23 | 2.59 | 3.12 |
| Shards, gateways, peers and the log | 1.11 | 1.98 | 1.21 |
| The compiler | 0.05 | 0.06 | 0.03 |
| The collector and the rest | 0.17 | 0.35 | 0.13 |

- **On the query threads a watch took 45 µs a second,** against 63 for polling and our estimate of 15. A profile of 5,300 watches on one server with 330,000 sensors had given under 30, its light traffic included.
  We have no profile of the full run. There each of three servers follows most of the city, so we suspect the groups' searches, which a larger share of lone watches makes dearer.
- **The shards' threads did 0.87 cores more.** Watches add no work there but demand and reads, so these are very likely reads. We did not count contacts by spell. The run was minutes old, so many sensors in quiet places
  were probably past `max_age_s`, and a watch has those read at once. The polling came afterwards, and found that done. That work was not falling after 70 s, so we cannot say how much of it would pass.
  The waiting searches that buy those reads run on the query threads, and may explain part of their cost too.
- The bytes, 371 for each watch and second, were as estimated.

What to do next, in order: count contacts in each spell, and measure after a warm-up as long as the kinds' `max_age_s`; profile the query threads at full size; have the clients send like watches to one server;
stop noting charges in `RecentWrites`, which should halve the rows that are fetched. Watches on HTTP/1.1 connections of their own were not timed, and will cost more.

## Checks

`WatchCheck` holds each complete status to the roster and to the readings that searches have shown. It catches three planted bugs in a drill of two minutes: a bookmark that runs ahead (139 violations),
a cut-off server that does not say that it is blind (22), and a row that stays verified (238). With the corrected checker, all 31 burn seeds that we ran with watches passed, on one to eight servers.

On three real servers we paused each in turn for 12 s while a gauge pushed over MQTT, and then stopped one. The command and the JavaScript client each said that they were blind, moved, and reported the one new reading once.

## Limits

- A shard that is slow to fail makes its whole group blind, even the watches of that group which lie on other shards.
- A watch of a large area with a narrow `where` scans that area every 10 s, and twice a second while sensors are being registered there. It still counts as a twentieth of a query a second. The fair queue protects other apps.
- A watch counts as a twentieth of a query a second of its quota. That was set from the target, and is about a fifth of what was measured.
- The kernel's buffers hide a slow reader for as long as they take to fill, which for a quiet watch is minutes. A status has `sent_at`, so an app can tell.
- Clients do not choose a server by place, so each of three servers follows most of the city. Routing like watches to one server should save up to two thirds of the groups' work.
