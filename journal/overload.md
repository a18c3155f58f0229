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

The figures are in [docs/scale.md](../docs/results.md#scale).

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
