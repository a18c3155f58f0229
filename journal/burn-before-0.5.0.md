# The burn before 0.5.0

**The problem.** The release needed 1,000 fresh seeds of [the burn](../docs/internals/testing.md#burn) with each failure traced, and a count of the seeds that need the operator.
We also doubted the burn itself: its check of the feed excused too much, its apps never used the newer forms of search, and one seeded test had once failed and then passed.

## The seeds

Each million's seeds began at 640,000, as in 43,640,000. They were taken in rounds of 51: five from each of the millions 43 and 70, four from 22, 32 and 33, three from 12, 13 and 23, two from 34, and one from each of 0, 10, 14 to 20, 24 to 30, 40 and 44.
The product was still changing, so they ran on several commits. This page was written after 1,000 seeds, and [the results](../docs/results/failures.md#random-faults) have the final count.

| Commit | Seeds | Failed |
|---|--:|--:|
| 07a241d9 | 77 | 5 |
| 3bb60da2 | 130 | 1 |
| 228f1624 | 81 | 0 |
| bf52c29e | 203 | 1 |
| 50f14e06 | 284 | 1 |
| 7f17b7ed | 225 | 0 |

The first row ran with the burn of 8d980c0e. Before it, about 25 of its seeds had run on adb4a9b2 with no failure. We stopped that run because it printed nothing for a seed that passed, and do not count it.

## The failures

| Seeds | What the check said | Cause |
|---|---|---|
| 22640038 | A watch's `seq` went back. | **The product.** Fixed in 7f17b7ed. |
| 44640002 | A server logged an exception. | **The product.** Fixed in 228f1624. |
| 24640009 | A label was sure past `max_age_s`. | The checker. Mended in 258381a7. |
| 34640000 to 34640002, 44640000, 44640001 | Groups counted the wrong sensors. | The new workload. Mended in 3bb60da2. |

All eight pass with their fixes. A fix can shift a seed's course, so each of the product's bugs also has a test of its own.

### A watch replayed a reading from before a removal

A watch had sent readings 7 and 8 of a dock. The dock was removed, and was registered again two seconds later in a shard that had just been split off. Eight seconds after that the watch sent reading 7 as a match, and then reading 9.

A watch forgets a sensor's numbers when the sensor leaves. The former shard still had reading 7 in its *trail*, the list of readings that were replaced in the last 15 s.
That trail was partial, so it could begin before the watch's last search. `Replay` knows not to use a partial trail without a number to start from, but it looked only at the trail of the shard that holds the sensor now.

It now looks at the former shard's too. In the same run the watch then says that it may have skipped a change, and sends only reading 9. `ReplayTest` has the case.
The cost is a needless "skipped" in that rare case. Remembering the numbers of sensors that have left would avoid it, but needs memory with a bound of its own, and was not built.

### An internal error from a server that set its data aside

The founder had started on a copy of its folder from when it was alone. It heard the real cluster and forgot its metadata, while a search by id was still retrying a read of the directory. The next try indexed an empty list.
The caller got an internal error, where it should have been sent to another server. No answer was wrong. Every call to the directory now first checks that the server has a cluster.

Our first test, with a server that a recovery had written off, passed without the fix. The case in `FoundersOldDiskTest` follows the seed, and fails without it. No earlier seed had asked by id.

### A garbled push

A sensor that sends every change must push once after an outage of its source before [its silence counts](../docs/sensors/heartbeats.md#when-silence-counts) again. This one did, 9 s after the source was back, but the value was garbled.
That put it in doubt. A read 66 s later gave its value, and its silence counted from then on, as the manual says. The checker passed over garbled pushes, so it held that the sensor had not pushed.
It now counts such a push, but only for evidence that is later than the push. That allows this one case more than before.

### Groups

The burn's editor replaces the attributes of twelve sensors, and so erased the block by which the new queries group bays. The answers were right. The editor now keeps the block.

### A later false alarm

Another 203 seeds ran on 7f17b7ed. In 22640081 the checker said 18 times that a watch lacked a reading that a search had shown. We traced one of those rows, and the watch's server had that very reading when it sent the row. A rejected row does not show its number.
The checker takes a reading to be saved no earlier than the last search that showed the one before. That search came just after a restart of all, from a replica that was behind, and its answer said that it was incomplete.
`WatchCheck.noteShown` should take that bound only from complete answers. It is not mended, so the seed still fails. Seed 40640020 is a third in which a recovery had to be run again.

The other figures on this page are of the first 1,000 seeds.

## The operator

**112 of 727 seeds on five or more servers needed the operator outside a planned disaster, or 15%. The target is 2%.** The burn now prints each waiting group's own voters and reason, so we classed every such seed without running it again. We read about ten of their traces.

| First wait of the seed | Seeds | The rule | Why it stays |
|---|--:|---|---|
| Two of five voters were destroyed. A third failed or stalled before they were dropped, which takes 5 s or more. | 37 | The restart gate | [A restarted disk may be an old copy](bugs/three-failures-of-five.md), and those three may have held a write. It would take seven voters. |
| An empty server had no seed with data. | 34 | An empty folder joins only through a seed. | [Another cluster with the same credentials](naming-histories.md#an-empty-server) can say all that its own can, and `create` can still be run twice. |
| A group of three or two lost a voter, and another restarted. | 17 | The restart gate | [No rule is safe for three](bugs/dead-then-restart.md). |
| After a restart of all, two holders of the metadata were gone or empty. | 13 | Only one holder can be spared. | A rescue may have gone on from those two. |
| After a restart of all, one holder was gone or empty, and the metadata had under five voters. | 11 | [The replicas that answer must rule out a recovery.](sparing-one-holder.md) | Sparing any one holder was built, and lost a write. |

In 40640015 and 34640035 the operator also had to run a recovery again, because the next faults struck in the middle of it.

**The two seeds that fitted no known wait** are both of the third row, and both did the same again on adb4a9b2.
In 43520003 a zone had been dark for 134 s, so groups had dropped its voters. One server was destroyed and four restarted 15 ms after its power came back.
In 70520006 a drain had left servers whose zones allow only three copies, and `status` said so.

**We built no cure.** No cause has one that is safe. We had guessed that power cuts would still lead. The surprise was the second row, which is about a third of all.
The burn gives a server three seeds and never updates them, while it destroys servers all hour. In half of its runs the founder has none. The manual now says to keep running servers among the seeds.

These would lower the count. We did neither, since both change the test and not the product:

- Have the simulated operator update the seeds when it removes a server. That should end most of the second row.
- Give the servers [marks](waiting-for-holders.md), which they have under systemd and Docker but not under Helm. By reasoning, a wiped disk would then not count in the last two rows.

The first and third rows alone are 7% of the seeds, so the target cannot be met under these faults. Of the 88 seeds below 20,000,000, whose faults never aim at two voters at once, 6 needed the operator.

## The check of the feed

It excused every gap in a seed that planned a disaster or a restore, even before that had happened. A gap also excused every reading that was shown before it.
Now a gap must name an event of its own kind that was under way since the reader last caught up, and excuses only the readings of that time. The events come from the simulated operator, and not from the cluster.

`FeedCheckTest` plants three bugs around a true restore: a gap long after it, a gap with another cause, and lines that are left out before it. Each is caught. No seed failed the stricter check.

## The simulation repeats

We ran all nine cases of `RandomDisastersTest` in three JVMs: alone; in another order on two threads, with other identity hashes; and each after another test class on the same thread.
Every case had the same number of events, the same story and the same hash of all its frames each time. Two burn seeds also gave the same hash in a fresh JVM as beside four other seeds.

So we found nothing that differs between runs. The one vanished failure on record [came from a change of the code](checking-recovery-and-identity.md), which gives a seed another story. Its assertion is still too strong for some seeds outside the suite.
