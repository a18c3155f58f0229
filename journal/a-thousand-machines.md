# A thousand machines

**The run was not made.** Again no more than 500 machines could be had. This page has the question, the rehearsals, a plan that is ready to use, and what we checked in its place.

## The question

Do the promises hold through `harborline-spread` on 1,000 separate machines, and how long do queries wait there, beside the network's own round trip?

[The largest run so far](five-hundred-machines.md) had 500 machines, with ten gateways on each of 40. Crews, the shared beat, merges and the feed have all come since, and have run on at most 20 real servers.
One machine cannot answer this. It holds about a dozen real servers, and simulated ones have no sockets, handshakes or compilers, and a clock on which computing is free. The benchmark names 1,000, so no smaller cluster answers it either.

Three smaller questions come with it.

1. Do a hundred crews form, and does a load find its 800 shards, when each step needs new connections?
2. Does a server's idle cost stay the same among 500, or does something grow with the cluster? The last run had no profile.
3. Do the rules of `docs/operating/sizing.md` hold for many small servers?

## Rehearsals

All were of adb4a9b2.

- **510 simulated servers,** with 80,000 sensors in shards of 160, for 90 s with the first kill. We patched the simulated client to announce its load, as the real one does. All 500 shards were made within the announcement's 30 s,
  a server had four or five peers, and the longest plan took 121 ms. All 17,954 queries were whole. A size below the default turns large shards off (`ShardSizes`), so `--shard-sensors 2500` still means what it did.
- **Six real servers on one machine,** through `lab/spread`, with 30,000 sensors and all five faults in 170 s. All 17,349 queries were whole, and no promise was broken.
- **Twenty machines,** with the whole city on ten servers, 200 queries a second and the first kill, for 7 core-hours. It had 813 shards with a median of 2,446 sensors, and all 19,873 queries were whole.
  A load with its share of the real traffic took a tenth of one core. **The clocks were up to 57 ms apart,** which [once looked like broken freshness](scale.md#runs-that-we-threw-away), so a small script made every machine follow the lead load's clock. In the minutes that we looked at, they then stayed within 2 ms of it.

## The plan

The allowance was 993 core-hours, and ends a run when it is spent. Servers get two cores, since [most of a herd fails on one](herds-across-shards.md). That leaves no room for more than about 510 of them.

| Step | Minutes expected |
|---|--:|
| Starting the machines, and copying the files | 14 |
| Forming, loading and settling | 5 to 7 |
| The loads' warm-up, and the scenario | 10 |
| Checking, and fetching the results | 2 to 4 |
| In all, of the 39 that 1,532 cores can last | 31 to 35 |

That is one lead load of eight cores, 510 servers of two, 400 fields of one, 15 loads of two that share the loading, and 74 loads of one. Servers have heaps of 4 GB, and fields 2. Loads have 8, 4 and 2.3 GB.
Start the servers first, since they take 130 s to prepare and come up, and the other machines can get their files meanwhile. These options were rehearsed, with smaller counts:

```sh
lab/spread scenarios/harborline-spread.yaml --hosts hosts.txt --me N --servers 510 --fields 400 --credentials credentials --dir run \
  --world "--traces traces" --create "--shard-sensors 2500" --lead 100 \
  --load "--format packed --warm-up 60s --most-settling 90 --client-threads 1"
```

## The refusal

We asked once for those 1,000 machines, and were told that clusters of over 500 were not available. We had settled beforehand to run a smaller cluster only if it had more than 500, since a second run on 500 would cost about 400 core-hours and still not answer the question.
So the question and the first two smaller ones stay open. **Crews have never run on more than [24 real servers](scale-of-this-release.md).**

## The whole scenario in simulation

This ran once on 75a3a80e, in 11 minutes. The sensors, the registrations and the storm were cut to a twentieth, and the steady queries to a tenth. The herds, the 400 gateways and the five faults were whole.

```sh
JAVA_OPTS=-Xmx9g bin/harbinger replay TWENTIETH.yaml --servers 600 --shard-sensors 250 --warm-up 60s --effort quick --traces traces --out out
```

[The results](../docs/results/scale.md#many-servers-and-small-shards) have its figures. It broke no promise, and every query was whole.

- **Crews hold among 600.** Only 9 of 420 groups moved in the eight minutes, with four servers harmed. A server sent 79 packets a second to other servers.
- **Planning is cheap enough.** The longest plan took 109 ms, in the background. Apart from a server's start, no task took a loop for over 77 ms.
- **An announced load plans on the loop.** In the rehearsal on 510, `Presplit` took over 10 ms there 59 times, and 61 ms at most. That is only while an empty cluster is cut up, so we left it.
- **`tails` failed, and by far for rivers,** as it did on the twenty machines, which had no storm. Both clusters were minutes old and had little traffic for their size. We did not trace it.

Our first try had shards of 100 on 550 servers, and filled a heap of 6.5 GB at about 740 groups. It is the groups that a simulation cannot afford, more than the servers.

## The rules for sizing

We held the rules of [the sizing page](../docs/operating/sizing.md#how-well-the-rules-fit) against runs to which they had not been fitted.

| Run | By the rules, cores | Measured | What changed |
|---|--:|--:|---|
| [Five servers with 4 million sensors](large-shards.md#what-it-gains), background and queries together | 5.3 | 5.0 to 5.2 | Nothing |
| The ten servers of the last rehearsal | 2.6 | 4.8 | A rule for small shards, which gives 4.6 |
| [500 servers, before 0.4.0](five-hundred-machines.md) | 3.2 | 83 | The page says that the rules are too low for idle servers. |

The rule for shards is not fitted to the rehearsal. [A group had cost each replica 0.0004 cores](large-shards.md#what-it-gains), and these ten servers had about 760 more groups than the usual size would give them. But we added it only after seeing the miss, and the 4.8 includes 0.6 cores of compiling and part of a repair.
The page's rows for three servers are now those of 90a6e170, and its other rows are of [the region's runs](region.md).

The rule for the network was 42 kB an answer, and the same runs of 90a6e170 averaged 52. Since that depends on the search, the page now also counts by sensors. In the demo, listings of 781 docks, 1,199 air monitors and 5,575 bays took 120, 108 and 73 bytes a sensor in JSON, and 20% to 21% of that in gzip or packed.
The rule for traffic between servers rests on one minute of the rehearsal, in which ten servers sent one another 4.6 MB a second. Its small shards should make that an upper figure, and its light traffic a lower one.
