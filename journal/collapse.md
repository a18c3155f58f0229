# Holding through a storm, a dead server and a surge at once

## The problem

In three earlier runs of `scenarios/three-at-once.yaml`, or of one like it, most queries timed out for 12 s or more, and 61,000 to 274,000 failed. With every heap
touched beforehand two shorter runs did not collapse, though one refused 6,662 queries in its herds. So the first touch of memory was the suspect, but nobody
knew which process it slowed. There were three questions: what is the trigger, why does the stall outlive it, and why were herds refused?

A trial now writes `evidence/load.seconds.csv` as it goes, with each second's answers and failures. Every finding below came from reading that beside each process's CPU time and resident memory.

## The trigger is the load's heap, not the servers'

These virtual machines get memory from their host when it is first touched. One thread touched such memory at 320 to 430 MB/s, and memory that had been used before at 12,000.
A second run on the same machine reuses the first one's pages and shows nothing, so before each run another process took and held the used memory.

We ran a shortened scenario: the same traffic, storm, kill, threefold surge and herds, but all within 50 s, with both herds coming together twice. It had four servers of four cores on an otherwise idle
32-core machine. With one million sensors, in all three runs:

| During the surge | Growth of resident memory | Cores in the kernel |
|---|--:|--:|
| The servers together | About none | 1.0 to 1.2 |
| The load | 390 to 590 MB/s, once it had used up what it had | 1.3 rising to 4.5 |
| The load, with a heap of 4 GB touched at the start | About none | 0.7 to 1.3 |

The servers had been through their whole heaps while the city was loaded. The load ran ZGC with the JVM's default limit of 32 GB, and a collector with that much room hands out fresh memory for every answer.
At 9,000 queries a second the load needs about 400 MB/s, which is just what the machine can supply. That also explains the collapse that began before any event, and the one at 15,000 a second in [query-path.md](query-path.md#the-clients-storm-of-connections).

**We did not get a collapse from this trigger alone,** in six runs of the old build. The nearest was a herd that met fresh memory: its slowest no-wait query took 2.65 s, against 0.5 to 1.9 s for the other herds at that size. The scenario's real
surge is four times as long, and a busy host supplies memory more slowly, so we take the trigger as likely and not as proved. That it is the load that touches fresh memory, and not the servers, is measured.

| Default | Why |
|---|---|
| `trial` and `load` touch 4 GB at the start, and keep to it if they can (`SoftMaxHeapSize`). With `-Xmx` they touch all of that. | The load's memory as the queries began, with two million sensors, fell from 11 GB, and growing, to 4.5 GB. |
| A server whose heap is sized touches all of it at the start. | A restarted server has no bulk load to do that for it. Registering two million sensors on fresh memory took 49 and 44 s before, and 37 and 36 s after; on used memory, 36 and 37 s. The start took 0 to 2 s longer. The load's flags changed in the same runs. |
| A server with no `-Xmx` touches nothing, and collects every 5 s. | A quarter of the machine is too much to take unasked. With a limit of 16 GB and 2,000 queries a second, one held 2.2 GB in place of 3.7 GB, in one run each. |
| Direct buffers are left alone. | In a herd all servers together grew by 470 MB at most, and mostly by under 50. |

`SoftMaxHeapSize` was rejected for unsized servers by argument: once the live data passes it, the collector never rests.

## Why the stall outlived its cause: the client

To get a trigger that we control, we put the load on one core with 25 busy loops for 20 s. It sent 2,000 queries a second through one client thread, to three servers. One run each, on a busy machine:

| | Before | After |
|---|---|---|
| Answers a second, after the first 8 s | About 200, which is what a second, lightly used client asked for | 180 to 960, and about 500 on average |
| The slowest answer | 11.3 s | 2.7 s |
| Timeouts; connections that a server cut | 5,281; 3,160 | None; none |
| After the busy loops ended | Failures and answers of 5 to 11 s for 7 s more | Normal in the next second |

This is the reported collapse. Sending costs a client far less than reading, and its thread sent whatever it was asked for. The answers piled up in the sockets until each was read just too late. A server resets a connection
whose verified rows expire unsent, which lost all the answers behind them, and each of those was then retried. Searches that waited in the thread's own queue had no deadline at all. Any app with slow callbacks would have met the same.

| Option | Result |
|---|---|
| A smaller limit on requests under way | Not built. Waiting searches and herds need thousands, and the right number depends on a speed that has just changed. |
| A limit from the measured rate of answers | Not built. A calm client has a low rate, so it would refuse a herd. |
| **At most 64 searches leave between two looks at the sockets** (`SendPacer`) | Kept. It needs no measurement: a slow thread has slow turns. In `SlowClientTest`, without it only 8,190 of a herd of 15,000 are answered. |
| **The newest held search leaves first** | Kept. With the oldest first, searches beside that herd take 1.7 s, and those after a slow spell 88 to 601 ms. Now they take under 50. |
| **Silence counts only up to when a tick was due** (`Caller`) | Kept. A thread that stalled between its look and its tick took its servers for dead, and sent everything again. |

The first test of the last row passed without the fix, because pacing already keeps turns short. It was replaced by one that stalls the thread at the right moment.

Plain stops were never the problem. On the old build at 1,500 a second, stopping the load, one server or all servers for 3 s lost nothing, and all was normal within 2 s. Stopping the load for 6 s failed 1,374 of the searches that it then made at once, most for the limit of 8,192.

## Why herds were refused: the server's queue

`FairQueue` called a line overloaded if, 2.5 s after it began to stand, its *number* of steps was not falling. But a herd's searches are costlier than the usual ones. While a loop works through them, more cheap steps join
than costly ones leave, so the line gets longer while the work in it gets less. The queue then shed its whole backlog. A model of a surge with a herd of 1.5 s of work shows it:

| Refused, with the surge at this share of capacity | 50% | 70% | 85% |
|---|--:|--:|--:|
| Before | 0 | 5,731 | 8,575 |
| The line may take 12 s to go, in place of 4 (our first guess) | 0 | 5,731 | 8,581 |
| A line that is serving a burst of costly steps need not shrink yet | 0 | 0 | 8,923 |
| Both | 0 | 0 | 0 |

The size matches the 6,662 of the earlier run, but none of our real runs refused a herd, before or after. The price is that a backlog which is shrinking slowly is served late for up to 12 s more, where it was refused.
Judging a line by its wait alone was rejected: that notices a real overload 1 to 3 s later. So was serving the newest first, as the client does: a herd's oldest searches would wait until the whole backlog had gone, and time out.

## Refusing cheaply

A plain HTTP/1.1 caller that queues for its connections collapses in three steps. For 2.5 s the server takes the flood for a herd, and the caller's own queue grows. If the server then refuses more slowly than
requests come, that queue keeps ageing until each request is sent just before its timeout. Each timeout closes a connection, and from then on a quarter of the core goes on accepting, and almost nothing is answered.
No order of service helps, since every request arrives nearly dead. The server can only refuse faster.

`RepeatedRefusals` sits before the decoder. If a request differs only in its query from one that its connection was just refused, it writes a ready-made 429. The same header bytes mean the same caller and framing, so there is no second parser.
A proxy that puts a new request id in every request gets no gain, and neither do refusals for a spent quota.

`wrk` on 4,096 connections, against one core that refuses everything, in turn. The machine was so busy that the same build varied twofold.

| | Before | After |
|---|---|---|
| Refusals a second | 30,097; 16,412; 13,311 | 36,895; 30,623; 19,971 |
| CPU outside the kernel for each, µs, with the compiler's | 22; 41; 47 | 17; 20; 29 |

The kernel's read and write are now 57% of the loop's time, and the rest is mostly Netty's pipeline, so less than a factor of two is left.

**It does not end the collapse.** With `scenarios/surge.yaml` on that busy machine, one run each, 16,262 requests a second got 2,173 answers before and 1,980 after, and 53,966 got 171 and 50. The core carried about 3,000 when it was not refusing.
In a profile of such a surge the query loop had only 60% of its core: the compiler took 16%, two minutes after the start, and the groups' and gateways' loops 14%. So the targets, of 80% of capacity at three times and 40% at ten, are not shown to be met.
They need a run on idle cores. The next things to try are a server that is compiled before it serves, refusals included, and a shorter patience for a line that is as long as the connections allow.

## Stopping politely

On SIGTERM `/readyz` fails for 7 s before the port closes, since HAProxy's defaults need three failed checks 2 s apart. A fixed 7 s would slow every stop, so we first gave notice only if checks had been passing lately.
That failed the check with a real HAProxy, which had only just started and had checked nothing. A server now listens 2.2 s for a first check. `option redispatch` would also have cured it, but only for those who read the manual.

## The shortened scenario at full size

Two million sensors, three runs of each build in turn. "After" has the flags and the client's pacing, and not yet the queue's change. Groups still had three replicas. These runs were stopped before the promises were checked.

| | Before | After |
|---|---|---|
| Not answered whole, of 332,300 | 0; 0; 0 | 0; 0; 0 |
| Slowest no-wait query in each of the two double herds, s | 1.4, 2.7; 0.9, 1.9; 0.8, 0.5 | 1.4, 0.6; 1.2, 0.9; 1.8, 1.3 |

A double herd takes the three surviving servers to their 12 cores, so what is left of the wait is their capacity.

## Nearly the whole scenario

We ran the whole scenario once (ecdf31c0), on four warm servers of four cores, with no traffic beforehand. The load and the field had four cores, which another trial shared for part of the time. Loading took longer than we had allowed,
so our own time limit ended the run after 444 of its 480 s. By then 2,108,663 searches had been answered whole, none was incomplete, and 3,980 had failed. That is 99.81%, against a target of 99.9%.
We kept only the totals, so we do not know when those failed. The promises were not checked.

## Left to do

- The whole eight minutes of the scenario, five servers, and a surge past capacity at full size have not been run since these changes.
- A cold cluster refuses 3,000 to 7,000 searches in its first seconds at 3,000 a second. It was 3,150 to 4,599 before and 5,449 to 7,096 after the changes to the flags and the client, and we did not find out why.
- A client behind a slow downlink still sends more than it can receive, since its thread is idle. The JavaScript client has no pacing.
