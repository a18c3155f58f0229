# Mending the burn's checks

[The burn before 0.3.0](final-burn.md) left seeds that failed and were called false alarms. This page says what became of each.

## Too few contacts

Seeds 10008824, 10880106, 15880109, 18880046 and 19880053 still failed, with 5.3 to 10.8 contacts a sensor-hour. The floor seems to ask for reads that the ledgers forbid.
It lets a rest of 780 s run by the simulation's clock, but a ledger stands still while its shard has no leader, since no server can vouch for that time.

| Replacement | Verdict |
|---|---|
| Three quarters of what the ledgers allow | [Dropped before](burn-faults.md#false-alarms): a bug that keeps shards leaderless lowers its own bar. |
| Count the rest in healthy time | Not built. Large clusters keep their leaders through most faults, so it would excuse too much. |
| Stop the rest's clock for the share of shards that have no leader, and only before the cluster is healthy again | Built, and taken out again. All five seeds passed, and so did 10700024, 10003587, 10003673 and 10003543. But an independent check found it looser: the floor of 15 already allows for outages, and the excuse came from the product's own state. |
| The same, with a second floor of 22 an hour for healthy time outside rests, where the ledgers allow 27.7 | Tried. Three seeds had 9.7, 19.0 and 20.0 in that time, over 476 s, 338 s and 1,150 s. We did not trace why, and a floor chosen to fit them would prove nothing. |

**So the check is as it was, and these seeds still fail.** The last figures mean that a real shortfall is not ruled out. The next step is to compute what each ledger allowed from the log of contacts.

## The operator gave up losses too readily

It ran `restore --abandon` for any unnamed loss without a backup's mark. It now does so only if it has itself forced the metadata since the backup, so a mark that is lost in any other way fails the seed.

## A watch that showed reading 7 after a search had shown 8

Seed 29880157 no longer meets that moment, so it was run on 0.3.0 with the simulation's nanoseconds printed. The watch was opened at 731.043236 s, and the search's answer reached its client at 731.043805 s, which is 0.57 ms later.
So the two overlapped, and the watch owed that reading only within 2 s. It sent it after 318 ms. The check was wrong: it took one millisecond for one moment.

A first trace printed the times from inside the checker, and they were 20 s off. The checker runs behind the simulation, on a thread of its own.

The check now compares nanoseconds there. A search that ends 1 ns before the watch opens still binds it, as `WatchCheckTest` shows. With only that change, the seed passes on 0.3.0.
