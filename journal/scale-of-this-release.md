# The scale of this release

## The questions

One machine of 32 cores holds about five four-core servers beside their load, and has no network. It cannot answer these.

1. **Does a core keep 80% of its throughput from 3 to 24 warm servers, and what share of the Java client's rate does plain HTTP get at each size?** [The last curve](scaling-curve.md) is older than crews, large shards and G1. Twenty-four servers need 96 cores.
2. **What is the region's highest rate that is 99.9% whole with its answers checked, and does `region-faults` pass at a rate that it can carry?** [Its only good run](region.md#four-cores-for-the-server) was not checked, and the checked ones were overloaded throughout. Twenty servers need 80 cores and 220 GB of heap.
3. **How much capacity is left when one of three sites is lost?** The sizing page multiplies cores by 1.7, which is only arithmetic. Five servers and a load that fills them need over 40 cores.

## The plan

This was written before any run. Each cluster runs once, with its scenario's own seed, and is given back when its logs are fetched. Every machine follows its lead load's clock.

| Question | Servers | Fields, of two cores | Loads, of four | Core-hours expected |
|---|---|--:|--:|--:|
| 1 | 3, 10 and 24 machines of four cores, as three clusters of the same age | 2 each | 3, 8 and 18 | 85 |
| 2 | 20 machines of six cores, with each server confined to four | 12 | 20 | 100 |
| 2, if the allowance of 250 lasts | 20 machines of four cores | 12 | 12 | 50 |
| 3 | 5 machines of four cores, as 2, 2 and 1 at sites 30 ms apart | 2 | 5 | 15 |

`region-faults` is offered 50,000 queries a second with four cores of six, and 35,000 on machines of four. Earlier builds carried those rates without faults. Stages at rising rates follow it.

## What we ran

Eight clusters ran eeb3685b, and [the results](../docs/results/scale.md) have their figures. None broke a promise. We left the plan in four ways.

- **Three servers and the sites ran twice.** We had taken the stages from the last curve, and even the highest filled neither. The second runs had higher stages on the same machines, and three servers had a fourth load.
- **The region had 16 loads with four cores of six,** and not 20, to save core-hours.
- **The region's four-core servers were the 20 of 60 machines that had lost the least CPU to their hosts during the curve.** That did not help. Minutes later two of them lost 1.7 and 2.4 cores.
- **It cost 278 core-hours, where we had allowed 250.** The second runs were not planned. We also held both regions' machines for the five minutes that checking took.

```sh
taskset -c 0-3 lab/spread scenarios/region-faults.yaml --hosts hosts.txt --me N --servers 20 --fields 12 --credentials credentials --dir run \
  --world "--traces traces" --stages stages.txt --loaders 12 --lead 140 \
  --load "--format packed --rate 50000 --warm-up 75s --most-settling 90 --client-threads 2"
```

Only servers get `taskset`. The curve played `harborline-peak` for 90 s at 2,000 queries a second for each server, with heaps of 6 GB. The sites played it at 10,000, with `--index "--zone SITE"`, and `--faults` killed two servers for about three minutes.

These are all the stages, with each client's in order. An entry is thousands of queries a second, the no-wait p99 in milliseconds, and the share that was whole if under 99.9%. The first is the scenario. Low ones were for warming up or resting.
At the sites, the loss begins with the second stage of 8, and the return with the last.

| Cluster | Java client | Plain HTTP |
|---|---|---|
| 3 servers | 6: 17, 7.5: 17, 7.5: 15, 10.5: 18, 12.5: 15, 15: 19, 17.5: 23, 19.5: 31, 22.5: 56, 25.5: 75 | 1.5: 32, 4.5: 17, 1.5: 7, 4.5: 8, 6: 46, 7.5: 24, 9: 13, 10.5: 17, 12.5: 30, 15: 28, 17.5: 89, 19.5: 166 |
| 3 servers, again | 6: 28, 15: 28, 22.5: 150, 25.5: 248, 28.5: 563 (**81.2%**), 31.5: 100 (**81.2%**), 35: 151 (**72.5%**) | 1.5: 9, 4.5: 13, 1.5: 7, 15: 408, 19.5: 363 (**94.0%**), 22.5: 91 (**95.4%**), 25.5: 140 (**94.1%**), 28.5: 1092 (**83.9%**), 31.5: 629 (**78.9%**) |
| 10 | 20: 35, 25: 18, 25: 26, 35: 30, 42.5: 25, 50: 51, 57.5: 80, 65: 72, 75: 165, 85: 868 (**89.5%**) | 5: 26, 15: 19, 5: 43, 15: 74, 20: 97, 25: 85, 30: 43, 35: 65, 42.5: 121, 50: 621 (**95.6%**), 57.5: 629 (**88.8%**), 65: 2222 (**72.8%**) |
| 24 | 48: 37, 60: 44, 60: 45, 84: 64, 102: 2165 (**93.3%**), 120: 507 (**86.1%**), 138: 360 (**84.9%**), 156.5: 400 (**81.1%**) | 12: 70, 36: 125, 12: 69, 36: 228, 48: 268, 60: 985 (**99.1%**), 72: 923 (**92.6%**), 84: 620 (**85.6%**), 102: 2148 (**69.5%**), 120: 1135 (**59.5%**) |
| Three sites | 10: 34, 14: 35, 16: 35, 19: 36, 22: 40, 25: 41, 28: 53, 32: 71, 8: 34, 8: 408, 10: 68, 12: 71, 14: 70, 16: 110, 18: 97, 20: 234, 23: 381 (**97.7%**), 8: 71, 8: 70 | None |
| Three sites, again | 10: 57, 20: 151, 32: 562 (**98.8%**), 36: 235 (**93.4%**), 40: 311 (**85.6%**), 44: 264 (**77.5%**), 48: 276 (**69.1%**), 8: 62, 8: 122, 16: 154, 18: 201, 20: 464 (**98.8%**), 22: 163 (**95.9%**), 24: 214 (**90.4%**), 27: 237 (**83.0%**), 8: 65 (**99.85%**), 8: 193 | None |
| Region, four cores of six | 50: 157 (**99.3%**), 50: 115, 60: 169, 70: 245, 80: 186, 90: 209, 100: 311, 110: 311 (**99.5%**), 80: 176 (**99.7%**) | 15: 92, 30: 320, 40: 478 (**99.7%**), 50: 697 (**97.8%**), 60: 392 (**96.4%**), 70: 1136 (**87.5%**) |
| Region, four cores | 35: 235 (**96.6%**), 40: 359 (**95.1%**), 50: 310 (**94.6%**), 60: 660 (**85.9%**), 70: 596 (**68.6%**), 80: 496 (**65.1%**) | 12: 231 (**99.7%**), 20: 645, 28: 713 (**95.0%**), 35: 1006 (**85.6%**), 42: 819 (**78.3%**) |

The curve's compilers took a mean of at most 0.07 cores in its whole stages of 20 s. Single servers reached 0.15, so not every stage was warm by the benchmark's rule of a tenth on each.

## Why 24 servers refuse so soon

We expected the answer to be a cost for each query, and it is not. At 2,500 and 3,500 a second for each server, a core of the 24 did 95% and 97% of what a core of the three did. The last curve's reading of the target would call that met.
But the three go on to 8,500 each, where a core does half as much again because work is batched. The 24 refused 7% at 4,250. A user cares about that rate, so we report a miss. Two causes showed, and one run cannot weigh them.

1. **The busiest place.** The 24 formed four crews of six. At 84,000 a second, four servers of the busiest crew sent 77 to 86 MB a second, against a mean of 44. When refusals began, some servers of other crews still had 1.1 to 1.4 idle cores.
2. **Starved machines.** The hosts withheld 1 to 2.1 cores from six servers. Those sent 14 to 32 MB a second, and the rest of their crews made up for it. The three servers' worst machine lost about 1.

The first overload also woke the compilers, from 0.03 to 0.17 cores a server, and that stage had a worse p99 than the three above it. We guess that the code for refusing had never run. The warm-up could run it.

## The region

**With four cores of six, 100,000 a second were whole and checked,** for one stage of 30 s. The crews were more even than in [the last city](region.md#the-last-runs), with 20% to 33% of the queries each. A machine still had 1.5 idle cores, and the loads were up to 90% busy, so some of the waiting is theirs.

**One pause of 10 s failed 81,000 queries,** nearly all within 13 s. The kill and the cut, in other crews, failed none. In the paused server's crew, the host was withholding 2.5 to 4 cores from a second server, and began to withhold 3 from a third within the same 5 s.
So every majority of that crew needed a starved server, and two healthy ones had all its searches. Up to 11,000 failed in a second, and the crew's share was about 12,500. That fits, but we did not record where the failed queries were, and have not staged it.
Several servers of other crews also sent a quarter of their usual bytes for 5 s, while their partners sent more. We do not know why.

**On four-core machines `region-faults` failed at 35,000,** a rate that we had thought safe. Refusals came in every 10 s of it, before any fault too. We did not run it again at a lower rate, so **we know no rate at which it passes on such machines.**
A mean machine gave 2.0 cores to its server, 0.9 to the tunnel and its own software, and 0.6 to its host. The threads for queries ran on 0.96 cores and queued for 1.55. The two most starved servers sent a sixth and a third of the mean, and the killed one spent 0.44 cores on compiling afterwards.
An earlier build, d9335d6b, had a whole stage of 50,000 on such machines, in another city. We did not run the two side by side, so we cannot rule out that this one is slower. With four cores of six they used about the same CPU: 39 cores against 42 at 50,000 a second, and 54 against 53 at 100,000.

On these hosts `status` often said that a disk had been far slower than the others', and that its fsync now took 0 to 2 ms. Those were mostly the starved servers, so the advice about disks may mislead.

## The profile

These are shares of a server's CPU, from async-profiler on six servers for about 20 s. The indented rows are parts of the row above them.

| | Region, Java client, 80,000 a second | 24 servers, Java client, 60,000 | 24, plain HTTP, 36,000 |
|---|--:|--:|--:|
| Threads for queries | 59% | 68% | 56% |
| &emsp;Searching shards | 32% | 21% | 14% |
| &emsp;Making forecasts, mostly within that | 14% | 7% | 5% |
| &emsp;Writing replies | 8% | 12% | 5% |
| &emsp;Coding rows for another server, and decoding them | Under 1% | 2% | 7% |
| Loops | 23% | 10% | 9% |
| &emsp;Applying entries | 9% | 3% | 3% |
| &emsp;Planning | 9% | 3% | 3% |
| The network between servers | 9% | 15% | 28% |

It is flat: no method of ours takes over 2.2% by itself. Forecasts take twice the share in the region, probably because fewer queries there share each one.

## The loss of a site

The arithmetic says 5/3, and we measured 1.5 from the most that was answered, and at least 1.6 from the first run's whole stages. It is a little under 5/3 since a leader has two followers in place of four, or so we guess.
We had expected only the lost site's two fifths of the searches to cross to another site. The median was 9 to 19 ms at first, which fits that. But after an overload it stayed at 30 ms, even at 8,000 a second, so more than half then waited for a round trip. We did not trace that.
The return took the cluster from under 4 cores to about 10, for the minute that we watched. Compilers were a fifth of that.

## The rules for sizing

The rules held for three and five servers and for the region, to about a fifth. They gave 7.8 cores for ten servers at 25,000 a second, which used 11.6, and 20 for 24 servers at 84,000, which used 33.5.
A busy server has a cost of its own, in wake-ups and messages, which its sensors had hidden. So the page now counts at least half a core for it. **We fitted that after seeing the miss.** It does not hold for idle servers.

Traffic between servers was 0.4 to 1.9 MB a second each on three and five servers. On 10 and 24 it was 1.5 to 3 kB for each search through the Java client, since areas cross crews, and 12 to 22 kB by plain HTTP.

## The next bottleneck

1. **Capacity belongs to a crew, and nobody can lend it any.** A hot place, a starved server and a fault all end the same way: one crew refuses while others have idle cores. More holders for a hot shard, and weighing crews by their CPU, are [still untried](region.md#what-is-left).
2. **Relaying.** Plain HTTP gets 57% at both larger sizes. The network between servers and the coding of rows are 35% of its CPU.
3. **Machines that keep their cores.** The network's own p99 was 20 to 60 ms in most busy stages. These hosts cannot show whether the target of 25 ms above it is near.
