# Shedding load when the network is full

## The problem

On many machines, two runs collapsed while their servers used under half of their cores. We reproduced it on one machine, with
`scenarios/surge.yaml` and the loopback capped at 300 Mbit/s. The surge offers about twice what that carries. Only 11% of
the run's queries were answered whole, fewer than were sent outside the surge, and the median query timed out.

The kernel takes a 12 kB answer at once, so a server saw nothing wrong. Meanwhile Raft's confirmations sat in the same queue, so
answers became incomplete, and the client sent each late query again every second.

## Options

| Signal | Why not, or why |
|---|---|
| Unsent bytes in the sockets, our first plan | One answer fits any socket's buffer, and the queue may be in a switch. Not built. |
| The kernel's round trip for each client | A slow phone would look like our own congestion. Not built. |
| A limit in the client | Thousands of apps, each with one request under way, never reach it. Not built. |
| The time that read confirmations take | They give up after a few hundred ms, just when the signal is needed. Not built. |
| Echoes to other servers, sent as bytes go out | They wait in the same queues, and cost nothing when little is sent. Built: `EchoWindow`. |

An echo that returns shows that the bytes before it have left. That gives a window, as in TCP, with no rate to tune. A
request is counted at the usual size of a reply as it starts, since its own reply comes too late to hold back the next ones.

Refusing at once would fail a herd, which is over in 2 s. So a `Turnstile` queues a burst, and refuses only once its line has stood
for 4 s. The price is that the first seconds of a real overload are slow.

## What went wrong

- **"Not late yet" meant "no limit"** in the first version. A model test showed the whole line being let go at once each time an echo
  came back in time. The window now grows only by what the network has been seen to carry.
- **An overloaded shard answered 503,** which the client takes for a broken server, so it tried every server in its list without a pause. It is now 429.
- **A second without a line ended an overload,** and the next requests queued for seconds again. One run's p99 was 2.1 s, which we put down to
  that. Time with a line is now forgiven slowly.
- **Slow forgiveness turned herds into an overload.** The outside check sent a herd every 11 s through a network that could carry them all. Each
  left a little unforgiven, and after a few the turnstile refused nearly every herd. A line's age was the wrong measure: a burst's line
  shrinks, and an overload's does not. A line is now an overload only if it is 4 s old and too long to be gone in 4 s more. Only then is calm owed. That also
  let the model test's burst go back from 4,000 to the 5,000 that it first had, which had failed for this very reason.
- The window lets requests go in bursts, which leaves the model's network idle for 4% of the time. We left that.

The figures are in [docs/scale.md](../docs/results/scale.md#scale).

# One queue in place of five

`Admission`, `Turnstile`, `Backlog`, `Room` and a pool for large parts each bounded one thing. None knew who asked, or what a search would
cost: 300 city-wide counts a second sat in the pool, which writes needed too, for eight minutes after their callers had gone.
`FairQueue` (e43417e) replaced them. The echoes stayed, as its signal that the network is full, and their model test passes unchanged in its limits.

| Question | Chosen | Why not the other |
|---|---|---|
| Where work queues | After its read is confirmed | Before it, admitting costs nothing, so the line would form where the queue cannot see it |
| What a search costs | The time that its steps took | An estimate from the area is wrong for a crowded point |
| Large parts | Steps on the loop, one shard each, in a line of their own | A pool is a second queue, and the one that starved the operator |
| A search that has begun | Never shed | A count has dozens of steps. Shedding the late ones would finish no count at all. |
| Burst or overload | A line that stands for a second without shrinking, or four if it waits for the network | One patience cannot serve both a herd on a thin network and a refusal in 50 ms |

An overloaded line at first took 25 ms of work. The model network then idled between echoes and carried 18,876 replies where 19,000 are
required; at 40 ms it passes. A floor of 4 steps refused a few ordinary queries after a surge had ended, and is now 24.

One run each of 12 s, on 500,000 sensors and three two-loop servers, on a machine at a load of 50. Beside each flood another app sent 500 a second.

| Flood, a second | Answered, a second | The other app's refusals | Slowest status and write, ms |
|---|--:|--:|--:|
| 900 city-wide counts, each with its own edge | 153 | 0 | 57, 69 |
| 600 first pages of every bay | 174 | 0 | 21, 94 |
| 45,000 of the usual mix | 11,448 | 0 | 70, 209 |

A process that is cold sheds too: on that machine, a third of 2,000 a second in its first 6 s.

# The reserve, late refusals, herds and cold starts

**The operator's sockets waited among the apps'.** Under plain HTTP, status took up to 5 s. Every connection now begins on a loop of its own, and moves to a query loop at its first request that is
neither the operator's nor a health check. A second port would have been simpler, but only helps those who set it up. Starting on a query loop and moving the operator away would not have helped
a command that makes one request. The move first lost the requests of clients that hang up their own side at once, which a fuzz test noticed only now and then. New connections still share the reserve, so a storm of them delays the operator.

**Refusals over 50 ms were made on purpose.** A line admitted 40 ms of work and shed at 50, so many were shed. Shedding at 250 ms instead failed the network model's bound on waits. A line now admits 20 ms, unless the network is the limit.

**A refusal over HTTP/1.1 costs a read and a write,** which are over half of its 16 µs on a quick core; an answer costs about 130. So at ten times capacity refusing alone takes more than the core. We refuse before parsing the query, which was a sixth, and let
refusals have two thirds of a loop. Pausing sockets was not built. Our plain load queues for its 4,096 connections, so once a server falls behind, each request is sent just before its 6 s run out, and its timeout closes a connection. Slowing that
caller down makes it worse. `plain_unqueued` fails a request that finds no connection, and is reported beside it.

**One patience.** A cold server refused 10% of 700 queries a second in its first 15 s, on two cores, and a herd on three one-core servers lost 72%. Both lines would have drained. We first gave a cold loop four times the patience (in 9b4de46), which refused none at 700, and 27% at 2,000
where 39% had been, in one run each. For its first two seconds a herd looks exactly like a surge, so now every line may grow for 2.5 s, and the special case is gone; the cold runs were not repeated. The price is that an overload's first seconds are slow, and its backlog is refused late. Compiling the path
before traffic comes was not built. A line also stayed short for 4 s after an overload, and refused again at the first long step, up to 1.9 s after the surge. That is now 0.75 s, unless the network was the limit.

`lab/overload` on a399916 and 5fefc77 in turn, three times each, with all five kinds of run at once on separate cores of one 32-core machine. The figures are answers that were whole, a second, in each run.

| Client, servers | Offered | Before | After | Refusals' p99 before, ms | After |
|---|--:|---|---|---|---|
| Java, 1 | 7,200 | 1,112; 2,189; 1,391 | 2,506; 3,024; 2,992 | 58 to 77 | 9 to 11 |
| | 16,300 | 1,527; 1,937; 1,632 | 3,191; 3,459; 3,322 | 35 to 55 | 8 |
| | 54,000 | 1,491; 2,615; 1,925 | 2,436; 3,881; 3,709 | 19 to 63 | 5 to 37 |
| JavaScript, 1 | 2,000 | 423; 446; 355 | 510; 596; 375 | 0.5% to 0.6% over 50 | none over 50 |
| | 6,500 | 480; 372; 367 | 492; 540; 408 | 0.2% to 0.3% over 50 | 0.03% at most |
| Plain, 3 | 7,200 | 4,076; 6,038; 4,156 | 7,229; 7,229; 7,116 | 77 to 299 | 99 in one run |
| | 16,300 | 3,828; 6,592; 4,304 | 10,123; 10,762; 7,970 | 1,360 to 4,788 | 8 to 14 |
| | 54,000 | 1,022; 75; 75 | 1,701; 7,112; 6,793 | 6,000 | 4,514 to 6,177 |
| Plain, 1 | 7,200 | 35; 1,709; 12 | 742; 1,467; 1,704 | 6,000 | 61 to 2,501 |
| | 16,300 | 35; 36; 19 | 299; 1,704; 1,572 | 6,000 | 2,247 to 6,017 |
| | 54,000 | 80; 85; 52 | 1; 11; 2 | 6,000 | 6,000 |
| Unqueued, 1 | 7,200 | | 1,535; 1,859; 1,634 | | 24 to 39 |
| | 16,300 | | 1,393; 1,630; 1,150 | | 404 to 449 |
| | 54,000 | | 1,536; 1,713; 1,547 | | 323 to 370 |

The query path was rebuilt between the two, so much of the gain in answers is its. With one server under plain HTTP, the bystander kept 80% to 100% before and 79% to 92% after, and status took 3.2 to 5.2 s before and 1.7 to 2.3 after. With three,
status took 1.0 to 2.5 s before and 0.2 at most after. Timings of single runs on rented machines varied by a factor of two, and on one core the compiler took a sixth to two fifths of it all through a surge.
