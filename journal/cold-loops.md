# What the state loops do at four million sensors

The target is 40% of 0.4.0's CPU outside the query threads, on a fifth of the region. [Sharing the beat](shared-beat.md) had reached 81%, and had no profile at that size.
We took one, and cut the parts that grow with sensors, queries and contacts. Larger shards cut those that grow with groups. **The target is missed.** This page's changes add up to about 7% of the loops, the network, the log and the gateways' threads.
With them, the runs for [the larger shards](large-shards.md) took 2.59 and 2.65 cores at that size with the old shards, and 2.40 and 2.47 with the new. They also had the collector's new settings. 0.4.0 took 4.04 on another day, so the last is about 60%. The two were not timed in turn.

## The profile

This is `lab/background.py --sensors 4000000 --profiler ...` on 08fe3f7d: five servers, 178 groups, 8,000 queries and 6,400 contacts a second. **Its twelve cores were saturated,** and its heaps of 3.8 GB were too small,
so the reads' rounds and the collector are overstated. Half of its contacts were first tries of sensors with no reading, and most of those bring nothing to learn. The floors are estimates.

| Work | Cores | Each | Floor | Why it is above that |
|---|--:|---|---|---|
| Learning, five times over | 0.43 | About 25 µs a reading and replica | 5 µs | A shard's network is 30 kB, and its calibration 22 kB. Both are cold at each entry. |
| The rest of applying | 0.32 | 10 µs a contact and replica | 3 µs | About twenty cold lines for each sensor, one after another |
| `Rounds` | 0.27 | 0.07 cores a million sensors | 0.02 | The same, with a dozen lines |
| The leader's study of demand | 0.22 | | | It searches for each sample again, and books its errors. |
| The followers' study | 0.24 | | 0.05 | So did each follower, with forecasts. |
| Waiting queries' asks, and their retries | 0.16 | | 0.05 | [Many could never succeed](hopeless-waits.md). |
| Raft, entries' keys, proposals, gateways' reports and ticks | 0.68 | | 0.15 | Groups and entries |
| `network` | 0.93 | 100 µs a packet, at both ends together | 50 µs | Two thirds of that is outside the kernel, in code that runs cold. |
| `gateway` | 0.26 | 40 µs a contact | 30 µs | Two packets with data, and nearly as many acknowledgements |
| `sync-log`; snapshots; the audit | 0.20; 0.11; 0.05 | | | |
| The collector | 0.86 | | | It marked without end. With 2 million sensors in 3.4 GB it took 0.03 to 0.07. |

**Nothing is large, and most of it waits for memory.** No method had over 5% of the loops. The network's forward pass takes 0.7 µs in a warm loop, and took about 4 µs here.
We had hoped to mend its short inner loops. Eight rows at a time, fixed bounds and narrower vectors were within a fifth of the plain loop when warm, and sums in registers or one long loop were three to five times slower.

## What each change gains

The machine was too busy to compare two runs. So we switched each change off in turn in one running cluster, in windows of 3 s (the commit "Try longer beats, held outcomes and other changes, switched in a running cluster"). The cluster had 2 million sensors in shards of 100,000, on twelve cores.
*Sum* is the median CPU of `loop`, `network`, `sync-log` and `gateway`, as a multiple of the query threads'. There are four or five windows for each, so differences under about 3% are noise.

| Change | Sum without it → with it | What it acts on, in a pair of profiles at 1.4 million |
|---|---|---|
| Followers get the stakes of a ranked query from the leader, and do not search | 0.936 → 0.894 | Their study: 0.112 → 0.079 cores |
| `Rounds` and the study fetch the lines of 64 sensors together | 0.906 → 0.894 | `Rounds`: 0.080 → 0.054. The leader's study did not gain. |
| No wait for a hopeless read | 0.915 → 0.894 | Few reads were refused in these runs. |
| An audit record is encoded as it is made | Not switched | `file`: 0.017 → 0.002, but encoding then took 0.014 on the loops of the larger run. **What is left is that the collector has five objects fewer to copy for each contact.** |
| A refused read is priced without `pow`, its ward or a new reading of the clock | Not timed | Beside a bulk load, refusing reads had been 58% of the loops. |

Java has no instruction to prefetch. A loop that only loads, and whose sum is stored, does nearly as well. `Rounds` looks at the same sensors in the same order as before.

A second such run gave the same for the prefetching, 0.991 → 0.979, which is within the noise. Only the profiles show its gain.

Six runs of 1.5 million sensors on 32 cores took 1.22 to 1.41 cores, and 1.69 once while the host withheld its processors. They made 4.7 to 5.8 contacts a sensor-hour, and their median wait was 264 to 302 ms.
They had the two changes that are dropped first below, and only 38 s of warm-up.

## Tried and dropped

| Option | Sum | Verdict |
|---|---|---|
| A loop that is done holds its frames for up to 1 ms while another is busy ("Let a loop's frames wait a moment for those of the other loops") | 0.936 → 0.979; packets between servers 3,790 → 3,240 | Each of two loops sends its own entries, acknowledgements and commits, so a pair of servers has seven packets a beat and not four. We expected to save three, and saved one. `network` fell by 0.05 cores, and the timers cost the loops as much. With 2.5 ms it was 0.991. The runs on 32 cores agree. |
| Fetch the rows of an entry's sensors together before applying it (the commit of that subject) | 0.976 → 0.979 | We expected 0.08 cores at 4 million. Perhaps an entry has too few sensors, and finding its keys has warmed some of their lines. Its first form read a column that had never been set, and halted four of five servers. |
| A beat of 60 ms | 0.894 → **0.781**; packets between servers 3,630 → 2,850 | Each wave of reads would take 20 ms longer, or 40. |
| A beat of 80 ms | 0.894 → **0.730**; 2,470 packets | That is the largest gain left, but it is a tenth of a server's CPU, and the waits must not grow. A beat is never idle at this size, so "longer where nobody waits" would change nothing. |
| An entry with only charges leaves out the outcomes that nobody awaits | 0.894 → 0.893 | We expected fewer, larger batches of learning, and fewer reads that need a round. |

## Not built

| Option | Estimate, of the 3.27 cores | Why not |
|---|---|---|
| The leader sends its columns of demand, and followers study nothing | 0.05 more than the stakes gave | It needs each row's id, the names of ranges and a common memory, and the old way must stay for 0.4.0. After some hours followers study only an eighth of the samples anyway. |
| Followers study one sample in four from the start | 0.15 | A follower's demand sets the worth of the reads that its queries ask for, so the noise would buy contacts. |
| Followers take the leader's forecast with each reading | 0.06 | Training needs the hidden units, so each follower would still run the network. |
| Two voters that keep only the log | 0.6, and two fifths of the memory | It is the one large thing left besides the beat. It touches placement, routing, leases, elections and recovery, and leaves three servers for a hot place. |
| `Rounds` looks at a block of neighbours together | 0.1 | A district would be looked at every 17 s and not three times a second, which would delay its sentinels. That may be why [runs](shared-beat.md#rounds-in-runs) raised contacts. |
| Gateways hold the outcomes that nobody awaits, to share packets | 0.06 | It widens the interval in which a reading was taken. |
| A third as many snapshots | 0.1 | A restart would replay three times as much, and the log would take 30 bytes more for each sensor. |
