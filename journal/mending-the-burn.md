# Mending the burn's checks

[The burn before 0.3.0](final-burn.md) left seeds that failed and were called false alarms. This page says what became of each.

## Too few contacts

Seeds 10008824, 10880106, 15880109, 18880046 and 19880053 still failed, with 5.3 to 10.8 contacts a sensor-hour. The floor seems to ask for reads that the ledgers forbid.
It lets a rest of 780 s run by the simulation's clock, but a ledger stood still while its shard had no leader. We thought that no server could vouch for that time, and so tried to change the check.

| Replacement | Verdict |
|---|---|
| Three quarters of what the ledgers allow | [Dropped before](burn-faults.md#false-alarms): a bug that keeps shards leaderless lowers its own bar. |
| Count the rest in healthy time | Not built. Large clusters keep their leaders through most faults, so it would excuse too much. |
| Stop the rest's clock for the share of shards that have no leader, and only before the cluster is healthy again | Built, and taken out again. All five seeds passed, and so did 10700024, 10003587, 10003673 and 10003543. But an independent check found it looser: the floor of 15 already allows for outages, and the excuse came from the product's own state. |
| The same, with a second floor of 22 an hour for healthy time outside rests, where the ledgers allow 27.7 | Tried. Three seeds had 9.7, 19.0 and 20.0 in that time, over 476 s, 338 s and 1,150 s. We did not trace why, and a floor chosen to fit them would prove nothing. |

**So the check is as it was.** The fault was in the product.

### Where the reads went

Measuring waits in healthy time showed little: 310 of 2,919 first reads after a rest seemed late, but healthy time is not a ledger's time. So we had each leader print the state of every sensor each 10 s.
The table has the seconds of an average sensor, of 4,200.

| Seed | Its shard had a leader | Of that, its ledger forbade a read | After the fix |
|---|--:|--:|---|
| 10003587 | 2,287 | 2,147 | Passes |
| 10003673 | 2,983 | 2,826 | Passes |
| 10700024 | 2,466 | 2,388 | Fails |
| 10880106 | 2,968 | 2,847 | Passes |
| 19880053 | 2,616 | 2,439 | Passes |

So leaders read whatever the ledgers allowed, and the ledgers lost all the time without a leader. These clusters have two servers, of which one was often running all along, and could have vouched for it.
[Now it does](bugs/ledgers-stand-still.md). In 10700024 most of the time is lost while both are down. Seed 18880046 had already stopped failing, and its 3,185 s had 3,055 s of waiting.

## A sensor unread for 819 s

In 10008512, and in the new seed 10990020, an armed sensor changed gateway, and its cancel left it 650 s to wait. Outages stretched that to over 900 s, and to 1,250 s.
Its next probe was charged as a disk failed, and never reached it. That cost another 260 s, since no server could know that it was not sent.

Both seeds pass with the same fix. The check's 780 s still allow for only 130 s after those 650, so another seed with such a lost probe may fail it.

## New seeds

Twenty new seeds ran with the reserve for [unseen arms](unseen-arms.md), and only 10990020 failed. After the fixes above, 21 more all passed.

## A server that was never found again

In 10005055 [no server knew where the other had moved to](bugs/moved-server-is-never-found.md).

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
