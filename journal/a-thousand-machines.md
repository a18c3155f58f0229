# A thousand machines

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
  A load with its share of the real traffic took a tenth of one core. **The clocks were up to 57 ms apart,** which [once looked like broken freshness](scale.md#runs-that-we-threw-away), so every machine now follows the lead load's clock.

## The plan

The allowance is 993 core-hours, and ends the run when it is spent. Servers get two cores, since [most of a herd fails on one](herds-across-shards.md). That leaves no room for more than about 510 of them.

| Step | Minutes expected |
|---|--:|
| Starting the machines, and copying the files | 14 |
| Forming, loading and settling | 5 to 7 |
| The loads' warm-up, and the scenario | 10 |
| Checking, and fetching the results | 2 to 4 |
| In all, of the 39 that 1,532 cores can last | 31 to 35 |
