# A check from outside

The lab's checker was written beside the product, so the two could share a blind spot. A model that had written none of
the product wrote a second client and checker from the requirements and the manual, without sight of the lab's checker.
It uses Python's standard library and raw HTTP, and is kept outside this repository.

## Method

Five servers and the field run as real processes with the demo's command lines: 12,000 sensors, four gateways, recorded
traces. Eight clients search in every mode, with circles, boxes, paging, `confidence=1` and `reject_below=0`, and pick a
server at random for each request. Four writers register, move, remove, re-register and pause busy sensors and change
their budgets. A fifth uploads models. The checker sees only this traffic, the times of the faults and the contact log.

In five minutes, servers are killed (one, two, all, and one for 36 s), paused for 6 to 8 s (one, two, all), wiped, given
an old folder, given damaged files, and drained, often during a split. The field is paused for 7 s, then killed and
restarted. A backup is taken under load. At the end two servers are lost and recovered by force, and the backup is
restored into a new cluster. Run A went on for 285 s more, until the restored sensors were read again.

## Promises and counts

These are from run A, on commit 08c3fcf: 28,642 searches, 3,454 writes, 387 model uploads and 8,227 contacts.

| Promise | Checks | Violations |
|---|---|---|
| A verified entry has a logged reading, in range and at most 5 s old | 10,161 | 3 |
| `verified_for_ms` never outlasts that | 10,161 | 3 |
| Every reading shown is in the contact log | 129,549 | 3 |
| A reliable listing has every sensor in scope | 5,429 | 0 |
| No answer has a sensor out of scope | 6,735 | 0 |
| No sensor appears twice, over all pages | 8,034 | 0 |
| Counts add up and fit the scope | 13,350 | 0 |
| Labels, reasons and probabilities fit the query | 2,450,452 | 0 |
| `top` is in order of distance | 901 | 0 |
| At most 30 contacts an hour | 8,227 | 0 |
| Any n + 1 contacts span n x 130 s less 260 s | 5,911 | 0 |
| The same for a lowered budget | 86 | 0 |
| A paused or removed sensor is not read, after 5 s | 536 | 0 |
| A probe is transmitted once | 8,227 | 0 |
| No read for 260 s after a restore | 12,070 | 0 |
| A repeated write succeeds | 3,454 | 0 |
| Any server shows an acknowledged write | 5,306 | 0 |
| Every acknowledged registration is there at the end | 12,861 | 0 |
| So is every model | 427 | 0 |
| A backup has every sensor that stayed registered | 12,320 | 0 |
| A client's sequence numbers never fall | 129,549 | 0 |
| The cluster heals within 75 s, and no server stops unasked | 31 | 0 |
| Bad input is refused by name; overload has `Retry-After` | 2,262 | 0 |

Each of these 23 checks was also given a record doctored to break it. All 23 were caught.

Not covered: network cuts, power loss, full disks, clock jumps, storms, keys and quotas, HTTPS, the GeoJSON and binary
forms, whether `top` finds the nearest matches, and the quality of forecasts. No run lasted an hour, so the hourly limit
could fail only on the doctored record, and the bucket is the real evidence. In run A no sensor had more than five
contacts. Scopes are not checked after the restore. An answer with `complete: false` is held only to what its sensors
have been at some time, less its `missing` boxes.

## Findings

**A killed field loses the end of its contact log.** In run A one reading was taken 74 ms before the field was killed. It
was served as verified three times, each within its 5 s, but its row was still in the field's buffer. Those three
entries are all of run A's violations, under three checks each. The index did nothing wrong, but a checker cannot know
that, and it would undercount budgets too. The row should be written before the reply leaves.

**One server's death halted another.** Run B was on commit 612f933, with another seed. When one server was killed and
wiped during a split, a second halted with a `ConcurrentModificationException` in `Outbox.flush`. A shard that both held
then had no leader for the 75 s that the check waits. Run B was stopped there, so it has no counts.

A first attempt had no violations and proved little: the driver started the wrong process as the field, and there were
17 contacts. A check that was never exercised, or whose doctored record is missed, fails the run.

## Is 260 s enough for a lost ledger?

A lost ledger once blocked reads for 3,640 s, and now does for two intervals. That is safe. A charge opens only when the
debt is at most 260 s, so no ledger owes more than 260 s and one interval, an open charge included. The assumed debt is
one interval more. At 30 reads an hour it holds as long as the old owner transmits nothing later than 390 s after the loss.

`LedgerTest` was run against other values of `Ledger.spentMillis`:

| Assumed debt | The test |
|---|---|
| 260 s and two intervals (today's) | Passes |
| 260 s and one interval (the least that is safe) | Passes |
| 260 s and half an interval | Fails |
| 260 s | Fails |
| Two intervals of 130 s and 260 s, whatever the sensor's budget | Fails |

So the property tests the promise itself, where the test that it replaced only repeated a constant. `ShardStateTest` pins
the wait to the millisecond, where it had allowed 40 s. `RecoveryTest` takes its wait from the code under test, as it did
before, and shows only that a read is refused at once and allowed later.
