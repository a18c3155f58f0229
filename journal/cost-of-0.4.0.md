# What the fixes in 0.4.0 cost

Safety came before availability, speed and contacts. This gathers the larger costs. A bug's own file in [bugs/](bugs) has any smaller one.

## Speed and memory

[Three runs of each release in turn](earlier-timings.md#beside-030) show no clear change in throughput: the ratio of the medians is 0.95, inside the old release's range. The p99.9 was higher in every run, by 1.4 to 3 times, and was not traced to any fix.
Each copy of a sensor takes about 28 bytes more. The 49 failed queries came in a run whose cores waited 1,222 s for their host, where the others waited 2 to 154 s. We did not trace them either.
The `tails` gate failed in two runs of 0.3.0 and in all three of 0.4.0, for air monitors or for too few cases among rivers.

## Availability

| Cost | What it buys |
|---|---|
| After a power cut, a cluster waits for `servers recover` if a server that has held the metadata does not start. | [Servers that a recovery left behind do not go on](waiting-for-holders.md). |
| Growing a cluster of one takes a restart and `servers recover`. | [An old copy of its folder does not win](bugs/founders-old-disk.md). |
| Each write waits for a second fsync. | [Damage cannot pass for a torn write](sync-marks.md). |
| Ending a push key or the token gets a 503 while a shard has no majority, and must be repeated. | [Nothing commits under an ended secret](bugs/queued-push-outlives-key.md). |
| After a power cut, servers whose clocks disagree wait up to 60 s before they give ages or read sensors. | [A minority of wrong clocks does not win](agreed-time.md). |
| A sensor is unchecked if two readings differ and either may be the later. | [No older reading wins](reading-order.md). |
| A large JSON answer can carry 288 kB of white space. | [A slow reader is not reset](bugs/steady-reader-of-top-is-reset.md). |

## Contacts

After a forced recovery, or a restore into a new cluster, a CoAP sensor loses 5 of its 30 reads an hour, and a sensor on a shared device loses a sixth of its share. That keeps [an arm that nobody knows of](unseen-arms.md) within the budget.
[The results](../docs/results/contacts.md) have the ordinary day, and [those for storms](../docs/results/storms.md) the worst minute.

## Formats

Changed rules and stored formats are behind [cluster version 9](../docs/internals/versions.md). A few fields on recoveries and on `create` are written at version 8 too, since they guard the upgrade itself. Release 0.3.0 ignores them.
