# What the collector's pauses were spent on

## The problem

[A throwaway rig](the-tail.md#with-less-inlining) had a no-wait p99 of 8 ms at 36,000 queries a second. The real trial, with the shipped flags, had [21 to 133 ms](the-tail.md#in-the-whole-trial), and nobody knew why.

**G1 was copying the city's tables in every pause, and marking the old generation without end.** Two settings end that. Three servers of four cores then kept the bounds at 45,000 queries a second for 60 s, with a p99 of 6.3 ms.

## Method

Every figure is of `trial` on the whole of `harborline-peak`, seed 4242, with its own load and heaps of 4 GB, on a 32-core AMD EPYC virtual machine. G1 logged its phases and the ages of its survivors.
A throwaway patch wrote down when each no-wait query of over 10 ms had been due. We set those beside the pauses, and beside each thread's CPU in every quarter of a second.

The three servers of a cluster get equal traffic, so **each ran with other flags or another build, in the same run.** That compares CPU and pauses to within about 2%, where two runs differ by 5% or more. It also means that a run's p99 is of the mixture.
Each cell is one run. They all had shards of 25,000 sensors, and ended with their last spell, so their answers were not checked; [the final figures](../docs/results/speed.md) are of whole trials.

## What the log showed

This is of 08fe3f7d at 36,000 a second. Its load ran on busy cores, so we take only the collector's figures from it.

| A pause of 29 ms | |
|---|--:|
| Copying objects | 21 ms, for 119 MB |
| Scanning old objects that point to young ones | 4 ms, for 17,000 cards |
| Threads' stacks and other roots | 0.3 ms |
| Reaching the safepoint | 0.1 ms |
| The rest | 3 ms |

All four workers were busy throughout. So it was neither roots nor too few threads.

1. **Only 22 MB of the 119 were new.** The rest had lived through 2 to 15 collections. They were what lasts for minutes or for good, such as log entries and the tables that are rebuilt after a load. G1 copies an object 15 times before it promotes it, and with a collection every 10 s that takes 150 s. The timed spells of a trial fall just there.
2. **A marking began every 20 to 30 s,** though the old generation hardly grew. G1 works out when to mark by setting aside room for its young generation, which may be 60% of the heap. What is left was about the live heap, so any large array began a marking. A snapshot makes such an array.
   Each marking adds a pause of about 22 ms to start and one of 10 to 21 ms to end, and makes the next collections mixed. So each 20 s had four pauses and 95 ms, in place of two and 58.
3. **A pause costs several times its length.** At 80% of the cores, the backlog of a pause drains at a quarter of the speed at which it grew. A pause of 18 ms made about 150 no-wait queries slow, where 50 arrive in the 8 ms by which it exceeds the bound.

The rig had neither fault in such measure. It was restarted from folders, so it rebuilt no tables while it was timed, and its young generation was fixed at half of the heap. That is an inference: we did not run the old rig again.
The p99 of 274 ms that it once had [beside snapshots](the-tail.md#two-flags-that-we-first-got-wrong) fits the second fault. We saw single markings cause waits of 140 to 510 ms.

## What each setting gains

At 45,000 a second, but for the first row.

| Promoted after | Young generation | Marking begins | A pause, ms | One every | Promoted, MB a second | Markings |
|---|---|---|---|--:|--:|---|
| 15, as it was | Up to 60% | As G1 likes | 26 to 33 | 8 s | | Every 20 to 30 s |
| None | Up to 12% | As G1 likes | 9 to 18 | 1.4 s | About 9 | |
| None | Up to 30% | As G1 likes | 15 to 25 | 3.7 s | About 4.5 | About one in 100 s |
| None | Up to 60% | At 55% | 14 to 33 | 5.7 s | 4.4 | One in 150 s |
| 1 | Up to 30% | As G1 likes | 14 to 19 | 3.4 s | | |
| **1** | **Up to 60%** | **At 55%** | **17 to 22** | **6.7 s** | **1.6** | **None in 150 s** |
| 2 | Up to 60% | At 55% | 14 to 21 | 6 s | 1.1 | None in 150 s |

- **Promoting early shortens a pause by a third,** whatever the size of the young generation.
- **The fixed threshold removes the markings.** At 1.6 MB a second, and with 1.3 GB between the live heap and the threshold, one is due about every 13 minutes. A server whose replicas take over half of its heap still marks without end. A higher threshold would let garbage crowd out the young generation of every other server.
- **A smaller young generation loses.** About 11 MB survive whenever a collection comes: waiting queries and what else is under way. So a fifth of the size gives 60% of the pause, five times as often, and promoting at once fills the old generation with those 11 MB.
- **Promoting after two collections is as good as after one.** We kept one, since it copies a bulk load's tables once less.

| The whole cluster | No-wait p99 at 36,000, ms | At 45,000 | At 50,000 to 52,000 |
|---|---|---|---|
| As it was | 21 to 133 | 20 to 347 | |
| Promoting early, and a smaller young generation; two runs | 8.2; 6.2 | 13.5; 7.2 | 172 |
| Promoting early, and the fixed threshold; two runs | | 6.3; 6.7 | 11.0 |

The last row also has [the smaller changes](cost-of-a-query.md), and the first is [of another seed](speed-before-the-pauses.md#f3a60bb8-beside-040).

Three whole trials of 90a6e170 on a new seed, with shards of up to 100,000 sensors and their answers checked, then had p99s of 6.1, 7.5 and 5.6 ms at 45,000. None kept the bounds at 52,000.

## What a slow query waits for now

At 45,000 a second 0.5% to 0.65% of no-wait queries take over 10 ms, and three quarters of those come with a pause. A pause is now about 4 ms of cards, 9 ms of copying 30 MB, and 2 ms of the rest.
The floor for an empty young generation is about 2 ms. The rest would need fewer objects that live for seconds, and we did not find out which those mostly are. There were 24,000 dirty cards however short the interval, and we suspect the districts' outlooks and the connections.

The other slow queries come in bursts, when a branch that the compiler has never seen is first taken, and its method is compiled again. One server had 24 such traps in 95 s. In the worst burst the compiler took 0.6 cores for half a second, despite its low priority. That alone took 52,000 a second from 0.63% to 1.08%, and so outside the bounds.

## What did not help, and wrong guesses

| Tried on one server of three | Result |
|---|---|
| Refining cards before the pause (`G1RSetUpdatingPauseTimePercent=1`) | 15,500 cards in place of 23,000, and pauses as long |
| No unloading of classes while marking | The pause that ends a marking falls from 10 to 2 ms. Not kept: markings are now rare, and old compiled code would never be freed. |

- **[We had concluded](the-tail.md#two-flags-that-we-first-got-wrong) that promoting early gains nothing,** because the survivors did not add up. That was measured past capacity, where thousands of queued queries outweigh all else. We made the same mistake again in our first experiment, and had pauses of 30 to 45 ms with every setting.
- **We expected a query's 20 kB of garbage to be the cause.** It sets only how often a pause comes.
- **We did not compare the collectors again,** since G1 now keeps the bounds. One thing that we learnt bears on that: ZGC keeps its heap in shared memory, for which this kernel, like most, has huge pages off. That may be why it cost more CPU.
