# Checking herds and overload

This was a short independent check of three late changes. It found two faults in a change that was then removed, and none in the other two.
It used simulation and a model of the queue, and no real server processes.

## The shared fetch of a herd's rows

The change (92b6c169) was removed for lack of gain (45b76c8c) before the check of it was complete. Anyone who brings it back should fix two faults first.
Both appeared on nine simulated servers with three copies and 300 sensors, when 20 identical listings were sent at once.

- **A silent shard cost a member its patience twice.** With all three replicas of a shard cut off and `wait_ms=1000`, members answered after 9.05 s. Searches that went alone took 5.0 s, as they did without the change.
  The shared fetch started with a deadline of its own, and should have taken that of its members.
- **Members lost a reason.** In one run, 41 sensors were `gateway_busy` for the searches that went alone, and `no_model` for the members.
  The probable cause is that a shard consults `RecentRefusals` only for a look that may wait, and the shared fetch never waits.

The burn's bursts are eight searches in 3 s, so they would hardly ever have formed a herd, which took five in 50 ms.

## Asking fewer voters to confirm a read

This is c664ba1b. On five simulated servers, each in turn was paused for 2.9 s or cut off. Every running server took a search with no wait every 10 ms, or every 400 ms, while a reading was pushed every 200 ms.

In those 20 runs, all on one seed, 31,600 answers were compared with the last push that was acknowledged before the search began. None was stale. No search failed or hung, and every healthy server's answer was complete.
The slowest answer from a healthy server took 5 ms, against 8 ms without the change.

This is modest evidence. The check did not count how many reads used a lease and so needed no round, and it added no delay or loss to the network.
From the code, the change alters who is asked first, and leaves alone the rule for when a round is confirmed.

The change was later reverted (a4323aa4), because [it gained nothing that we could measure](background-at-scale.md#asking-fewer-voters). `BruteForceTest` had also failed with it, through [a mistake in the test](bugs/top-unrounded-threshold.md).

## Telling a burst from an overload

`Burst` counts open jobs, and gives a level line as little as 500 ms to start shrinking. We guessed that this would shed a sudden herd whose searches take several steps, since none ends until all have begun. The guess was wrong.
On a model loop, 1,000 jobs of one to three steps and 1.5 or 2.4 ms each arrived over 0 to 2 s, beside a load of 10%. None was refused in any of the 24 cases, with the change or without it.

## The warm-up's ports

`harbinger prepare` once failed with "Address already in use". The sandbox chose four ports and released them all before it started any server, so an earlier server's HTTP listener or connection could take a later one's port.
Each port is now held until its server starts (a2ec8e70). `ReservedPortTest` checks the holding, but the original failure was not reproduced.

A short gap remains between a port's release and its server's bind. Closing it would mean handing an open socket through `Network`, which is a large change for so rare a failure.

## Not reached

- The connection limit's order of eviction was read but not run.
- So were `MachineDriver.inheritFrom` and the restart of a large cluster (3e7eae64), and only briefly.
- Watches were not tested.
