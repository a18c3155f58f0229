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

**So the check is as it was, and these seeds still fail.** The last figures mean that a real shortfall is not ruled out.

### Where the reads go missing

Six seeds fail so on 6100495a. We logged their contacts, and measured the waits after each recovery or restore in healthy time, for sensors that do not report.
A lost ledger allows a first read after 260 s, a second 650 s later, and then one every 130 s. Each cell has the median and the longest wait that ended in a read, in seconds.

| Seed | First read (260) | Second (650) | Later ones (130) |
|---|--:|--:|--:|
| 10003587 | 284, 561 | 302, 316 | 127, 145 |
| 10003673 | 213, 498 | 630, 644 | 126, 131 |
| 10700024 | 188, 500 | 582, 583 | none |
| 10880106 | 268, 597 | 596, 606 | 123, 145 |
| 18880046 | 109, 187 | 464, 479 | 0, 116 |
| 19880053 | 261, 271 | 567, 701 | 121, 243 |

Of 3,230 second and later reads, 6 came more than 30 s of health after that allowance. So most of the shortfall is rest that outages stretch: in 19880053 the 650 s took about 1,300 to 1,500 s.
Of 2,919 first reads, 310 came that late, 212 of them in 10003587. Six waits that ended in no read were that long too. A recovery keeps a known debt that is larger than the assumed one, which may explain the late first reads, but **we did not trace them.**
Healthy time is only a lower bound on a ledger's time, so this says nothing of reads that were allowed during faults.

## A sensor unread for 819 s

In 10008512, on two servers with no recovery, sensor 187 reports. It was put again at 1,751 s, and answered probes at 1,984 s and 3,212 s, with no contact between.
What its ledger owed was not logged, so the cause is not known. The seed still fails.

## A founder without seeds

In 10005055 the two servers end up at each other's first addresses, and a recovery then writes off the founder, which never joins again. No fix was tried, and the seed still fails.

## A disaster that left no member

In 10006394 a removed server started 197 ms before a disaster, which spared it and destroyed all three members. Every server then said that it had joined no cluster, and advised `harbinger create`.
The simulated operator created one only if no machine was left, so it waited for half an hour. It now also does so if no listed member survived and every server runs empty. A member that survives and loses its map still fails the seed.

## The operator gave up losses too readily

It ran `restore --abandon` for any unnamed loss without a backup's mark. It now does so only if it has itself forced the metadata since the backup, so a mark that is lost in any other way fails the seed.

## A watch that showed reading 7 after a search had shown 8

Seed 29880157 no longer meets that moment, so it was run on 0.3.0 with the simulation's nanoseconds printed. The watch was opened at 731.043236 s, and the search's answer reached its client at 731.043805 s, which is 0.57 ms later.
So the two overlapped, and the watch owed that reading only within 2 s. It sent it after 318 ms. The check was wrong: it took one millisecond for one moment.

A first trace printed the times from inside the checker, and they were 20 s off. The checker runs behind the simulation, on a thread of its own.

The check now compares nanoseconds there. A search that ends 1 ns before the watch opens still binds it, as `WatchCheckTest` shows. With only that change, the seed passes on 0.3.0.
