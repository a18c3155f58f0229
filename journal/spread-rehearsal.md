# Rehearsing a thousand machines

`spread-power-cut` is meant for 560 one-core servers. We rehearsed it twice at a tenth: 56 servers, 200,000 sensors, 1,500 queries a second, and herds of the full size.
**Neither rehearsal passed, so the full run should not start yet.** [What is left](#what-is-left) has the three causes.

Every figure is from one run. The machines lost up to a fifth of their CPU to their hosts, their network ran through a tunnel that took about 12% more, and their processors varied.

## The two rehearsals

| | First (eb9923f8) | Second (all the changes below) |
|---|---|---|
| Answered whole, of 841,000, faults included | 78.8% | 91.7% |
| The first 240 s, with a kill, a storm and a pause | Failures for about 110 s | All 360,878 whole |
| Herds | Many failed | 26,431 not whole in 210 s, which held six herds of 5,000 |
| From the restart of all servers until they listened | 21 to 41 s | 12 to 14 s |
| Until 98% were whole again | Not within 80 s | 26 s |
| Groups without a leader at the end | None, but the dead servers had been restarted by mistake | One |
| The promises | Kept | **Not checked.** The lead load's read-back had not ended after three minutes, and the machines were given up. |

In the second, a profiler was attached for the herd at 360 s, after earlier herds had failed. It also had a longer warm-up and the balancer's rest (6938a039), so the calm first minutes are not due to this work alone.
The balancer made 163 steps of moves in about the first six minutes, beside a dead server. It had made 550 in four minutes.

| Step, in minutes and seconds | First | Second |
|---|--:|--:|
| Starting the machines and copying files | Not timed | 1:30 |
| Until all servers are up; in the second with `prepare` (about 1:10) and the whole warm-up | Under 1:00 | 3:20 |
| Loading the city | 1:00 | 0:43 |
| Settling | 0:23 | 0:20 |
| The loads' start and warm-up | 1:30 | 1:30 |
| The scenario | 9:00 | 9:00 |
| Reading back, gathering and checking | 1:17 | Did not end |

The full run has about 1,050 cores. If ten times the city takes 3 minutes to load and 4 to check, and the machines take 11 to start, it lasts 33 minutes and costs **about 580 core-hours.** Those three times are guesses. An allowance of 1,000 covers one try.

## Questions for separate machines

1. On 20 one-core servers: where does a core go at rest, in a herd, and after all are killed? On one machine, other cores hide the compiler and the collector, and packets cost far less.
2. On the same 20: how soon are answers whole after all are killed, with BoringSSL and an untouched heap, then with the JVM's cache, and then with other settings of the compiler? Such machines take far longer than ours to supply memory.
3. On those again: does the optimising compiler delay the restart, and do the cache's method profiles help or harm on one core?
4. On 56: does the whole rehearsal pass now, with three servers that never return?

Together they took 37 core-hours.

## After a power cut

On 20 servers the old code took 21 s to listen, and failed queries for 55 s. It spent 6 s touching a heap of 2 GB and about 5 s loading classes. The last 10 s were a wait for the metadata's leader, which timed out.
We first took that wait for work, until we saw that nearly all servers ended it within the same half second.

### Who calls whom

| While the metadata has no leader | With 560 servers | Now |
|---|---|---|
| `Reachability` asked 15 newly drawn servers each second. | 8,400 handshakes a second at first, until every pair was connected | Each server keeps to its own 15. |
| Every replica without a leader read the metadata from all five voters in turn, up to five times a second. | Up to 25,000 calls a second for each voter | While reads fail, a server's callers share them, and all servers together make 250 a second. Polls for the leader have the same limit. |
| `WarmUpGate` asked the first 15 servers by name. | 560 handshakes on each of those | It uses the server's own 15. |
| A voter needed most of all servers to answer within 700 ms. | It might never go on. In simulation, 13 servers did not when most took a second. | It waits for the calls, which time out at 3 s. Connections outlast a round. |
| Each voter dials every server, and every server dials the voters. | About 1,120 handshakes on a voter | Kept, since the [safety rule](control-seats.md) needs a majority. That is about 3 s of CPU now. |
| A server greets or polls about one other server a second. | A constant rate for each | Kept |
| `status` asks every server itself. | 560 handshakes on each server that is asked | Kept. Asking all servers for their status during the outage would still connect every pair. |

The middle column is arithmetic. The second row showed in thread dumps of 20 servers: in their first 12 s, the worst hit spent 2.4 to 2.6 s on the network's thread, against 0.6 s on most. They were still replaying logs that needed about 2 s of CPU.
These changes, and the client's below, were measured only together, in the second rehearsal.

The Java client brings a returning server back slowly, and sends its searches to others meanwhile. After a power cut those are as cold, and pass the searches on to the holders. It now spares a cold holder only in favour of a server that is not cold.

### What TLS costs a new process

This is the CPU time of a new JVM on one core, with both ends in the process, and the compiler included.

| | The JDK | BoringSSL |
|---|--:|--:|
| Loading the credentials | 2.2 s | 1.2 s |
| 15 mutual handshakes | 1.1 s | 0.4 s |
| 560 | 12.0 s | 3.3 s |
| Then 50,000 records of 2 KB | 8.9 s | 1.2 s |

Servers and gateways now use BoringSSL between them. HTTPS stays with the JDK. We did not compare them in a process that has long been warm.

### The JVM

A lone, empty server took 4.3 s of user CPU to listen, 2.7 s with a class archive, and 1.9 s with the ahead-of-time cache. [Earlier](warm-up.md#the-aot-cache) we had left that cache out, for want of a training run. The warm-up's sandbox is one, so `harbinger prepare` is only a few lines.

Each row is one restart of 20 servers under 540 queries a second, before the reads were paced. Times are from the restart, and the last failure is when it was reported, about 5 s after it was sent. All but the first row have BoringSSL and an untouched heap.

| Cache | Compilers | First whole answer, s | Last failure, s |
|---|---|--:|--:|
| None, on the old code | Low priority | 22 | 57 |
| None | Low priority | 16 | 31 |
| Yes | Low priority | 19; in a second run none within 35 | 39; over 35 |
| Yes, without its method profiles | Low priority | 17 | Over 34 |
| **Yes** | **Usual priority** | **12** | **22** |
| Yes | Usual priority, for the groups' loop too | 14 | 23 |
| Yes | Usual for the quick one, very low for the optimising one | 12 | 21 |
| Yes, without its method profiles | The same | 15 | 28 |
| Yes | The quick one alone | 8 | 17 |

These are noisy. The rows with 19 s and 17 s were the first restarts after a bulk load, and the second run of the third row took thread dumps. At low priority the cache showed no gain, and may have done harm. It was not measured on larger servers, whose compilers keep the low priority.
The quick compiler alone was best, but we rejected it because such a server would stay slow for good. Starving only the optimising one gained nothing.

## What is left

1. **Herds.** A herd's circle spans several shards of 2,500 sensors, and each search lists all of it. All 5,000 go to the five holders of its middle, which fetch the other parts. In 7 s each of the five took in 250 to 330 MB, about 300 KB for each search, and most were then refused or timed out.
   Their cores were only a little over half busy, so the limit seems to be the 45 MB/s that one machine took in. With 80,000 sensors on 20 servers, two such herds lost nothing. We found no sign of a regression, but did not run the old code on this city.
   Hedges may be part of those bytes; we did not count them. Two cures are untried: letting many servers gather a crowded place's listings, and sending only labels for rows that the gatherer has seen before, as is done for clients. [The first was tried on cold servers](scale.md#the-herd-again), and lost.
2. **Three dead servers and a power cut.** Two of the three were voters of group 55, by the servers' logs, and one group stayed without a leader. That left 1.3% of answers incomplete. The restart gate needs four of five voters, so this is [by design](control-seats.md#since-then), and needs the operator's recovery.
   `lab/spread` has no such step, and presumably its read-back waited for that group. The busiest and the fullest server may well share a group among 560 too. Without the step, a full run can end with no verdict.
3. **The restart takes 26 s, and the scenario allows 15.** A server replays all its groups before any of them answers. Then the metadata's gate opens, and only then those of the shards. Letting the metadata go first would overlap the first two.
   The wait of 10 s before listening, and the calls' 3 s, are still fixed times.
