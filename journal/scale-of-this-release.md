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
