# The burn before 0.3.0

**The question.** Do 2,000 fresh seeds pass on the code of the release, and what causes each failure?

2,000 seeds ran on three commits, and 12 failed. **Only 620 ran on the last,** which has the code of the release. Together they had 89,431 planned faults and 6,675,119 queries. No check was changed.

## The runs

Seeds came in turn from ten millions: 10, 15, 16, 18, 19, 20, 25, 26, 28 and 29. In each they began at 880,001, as in 10880001.
A private loop called `Burn.run` as `burn` does, but printed each seed's result, so that a stopped run kept its counts.

| Code | Seeds | Failed |
|---|--:|--:|
| b229bcd2 | 1,095 | 9 |
| 120a55c9, with two more fixes to pushes: further seeds | 294 | 0 |
| 120a55c9: seeds that had failed on b229bcd2 | 9 | 8 |
| 0d1ca513, with the fixes to ages and to `top`: further seeds | 611 | 3 |
| 0d1ca513: seeds that had failed on b229bcd2 | 9 | 7 |

Of the seeds on 120a55c9, 15 had both arms and pushes, which those fixes concern, and 0 of them failed.

The records of an earlier run were lost, so none of its seeds is counted. It found [a push that replaced a newer one](bugs/late-push-replaces-newer.md) in 25771013 and 15772031. Both pass on all three commits.

## Wrong answers

| Seed | What happened | Verdict |
|---|---|---|
| 15880013 | On three servers, a search came 1 ms after one's clock stepped back. Five predicted matches showed no evidence within `max_age_s`. | The bug [predicted-without-age](bugs/predicted-without-age.md). The seed fails alike on the first two commits, and passes on the third, which has the fix. |
| 15880091 | One of two servers started with its clock 5,808 s ahead, and then restarted with it right. When the other woke from a pause, one took the wrong time, and ages were too old by as much. The checker calls that a breach of durability, but its examples show the very pushes that were saved. | The bug [restart-revives-wrong-time](bugs/restart-revives-wrong-time.md), by its trace. The seed passes on 120a55c9, which lacks the fix, so it does not test the fix. |
| 15880179 | One of two servers started 78 s ahead, and the other took its time. Just after it restarted with a true clock, one age was 78 s too old. The reading itself was the saved one. | **Open:** [pair-keeps-wrong-time](bugs/pair-keeps-wrong-time.md). It was found on the third commit, and fails alike on the second. |

## Failures with no wrong answer

Seeds 20880147 and 29880157 ran only on the third commit. The other seven fail alike on all three.

**Too few contacts on average.** A recovery makes ledgers rest, and they stand still while a shard has no leader. The floor allows 780 s after each recovery, whether or not there was a leader.
These seeds were run again with their contacts logged. They look like [10700024](burn-faults.md#false-alarms): the reads that are missing follow recoveries, and no sensor waited over 780 s of health. We did not compute what each ledger allowed.

| Seed | Servers | Recoveries or restores | Healthy, of 4,200 s | Contacts an hour | Floor |
|---|--:|--:|--:|--:|--:|
| 10880106 | 2 | 3 | 2,110 | 6.2 | 6.6 |
| 15880109 | 2 | 4 | 2,235 | 5.3 | 6.4 |
| 18880046 | 5 | 6 | 1,461 | 6.7 | 7.5 |
| 19880053 | 2 | 1 | 1,791 | 11.4 | 12.2 |

**Two cluster versions beside a bad disk.** A server uses a version only once it has saved it. The check wants one version in a healthy cluster, but counts a cluster with a lasting bad disk as healthy.
So these are false alarms. Each run broke off there, and its later faults were not played.

| Seed | What happened |
|---|---|
| 29880096 | The upgrade was finalized while a server with a full disk counted as down, as the manual allows. |
| 20880012 | One server's disk was hung, and no call to finalize succeeded. The version rose as another server restarted: by reading, a call that failed had already marked its folder. The hung server then counted as down. |
| 20880147 | One server's disk was hung for good when the others rose to version 9. We traced it no further. |

**A sensor unread for too long.** In 29880084 sensor 66 waited 813 s of health. Run again with the writes logged: it was removed and put again 471 s after a recovery, and read 663 s after that.
Its 650 s had begun again, as in [10004832](burn-faults.md#false-alarms), so this is a false alarm.

**A watch that began with a search.** In 29880157 a search showed reading 8 of a sensor, and a watch's snapshot then showed reading 7. Reading 8 followed 318 ms later.
Run again with both logged: the search was sent and answered in the very millisecond in which the watch was opened. The check counts such a search as earlier, though the record does not say which came first. So this is probably a false alarm; we did not log finer times.

## The operator

The target is that on five or more servers, no seed needs the operator outside a planned disaster. **It is missed: 84 of 1,099 did.**

| Servers | Seeds | Forced a recovery | Waited for a smaller step | Either |
|---|--:|--:|--:|--:|
| 1 | 131 | 0 | 0 | 0 |
| 2 | 126 | 51 | 60 | 93 |
| 3 | 374 | 71 | 154 | 198 |
| 4 | 270 | 24 | 0 | 24 |
| 5 | 300 | 17 | 0 | 17 |
| 6 | 302 | 22 | 0 | 22 |
| 7 | 172 | 19 | 0 | 19 |
| 8 | 168 | 14 | 0 | 14 |
| 9 | 157 | 12 | 0 | 12 |
| Five or more | 1,099 | 84 | 0 | 84 |

Below 20,000,000, where servers are destroyed one at a time, 2 of 247 such seeds needed the operator. Above it, where faults also strike two voters at once, 82 of 852 did. Six were traced:

| Seeds | Before the forced recovery |
|---|---|
| 20880018, 26880019, 28880002, 28880010 | Two servers were destroyed, and within a second another lost power or hung. [That is known](control-seats.md). |
| 28880015 | Two were destroyed. After 4 s, before groups drop a dead replica, a third restarted and the network was partitioned. |
| 29880008 | One of five was destroyed while two restarted. Its zones had become uneven, so groups kept three copies, as `status` said. This is [dead-then-restart](bugs/dead-then-restart.md), on five servers. |
