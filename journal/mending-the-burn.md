# Mending the burn's checks

[The burn before 0.3.0](final-burn.md) left seeds that failed and were called false alarms. This page says what became of each.

## Too few contacts

Seeds 10008824, 10880106, 15880109, 18880046 and 19880053 still failed, with 5.3 to 10.8 contacts a sensor-hour. The floor was wrong: it asked for reads that the ledgers forbid.
It let a rest of 780 s run by the simulation's clock, but a ledger stands still while its shard has no leader, since no server can vouch for that time.

| Replacement | Verdict |
|---|---|
| Three quarters of what the ledgers allow | [Dropped before](burn-faults.md#false-alarms): a bug that keeps shards leaderless lowers its own bar. |
| Count the rest in healthy time | Not built. Large clusters keep their leaders through most faults, so it would excuse too much. |
| **Stop the rest's clock for the share of shards that have no leader, and only before the cluster is healthy again** | Built |

The floor of 15 and the 780 s are as they were. A seed without a recovery or a restore has the same bar as before, and so has one whose shards keep their leaders through each rest.
A bug that prolongs an outage still fails the 90 s deadline for health. `ReadinessTest` pins those cases. The check uses a timer that was already there, so no seed's run changed.
All five seeds pass, and so do 10700024, 10003587, 10003673 and 10003543, which had failed alike.

## The operator gave up losses too readily

It ran `restore --abandon` for any unnamed loss without a backup's mark. It now does so only if it has itself forced the metadata since the backup, so a mark that is lost in any other way fails the seed.

## A watch that showed reading 7 after a search had shown 8

Seed 29880157 no longer meets that moment, so it was run on 0.3.0 with the simulation's nanoseconds printed. The watch was opened at 731.043236 s, and the search's answer reached its client at 731.043805 s, which is 0.57 ms later.
So the two overlapped, and the watch owed that reading only within 2 s. It sent it after 318 ms. The check was wrong: it took one millisecond for one moment.

A first trace printed the times from inside the checker, and they were 20 s off. The checker runs behind the simulation, on a thread of its own.

The check now compares nanoseconds there. A search that ends 1 ns before the watch opens still binds it, as `WatchCheckTest` shows. With only that change, the seed passes on 0.3.0.
