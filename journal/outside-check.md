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

Not covered in run A: network cuts, power loss, full disks, clock jumps, storms, keys and quotas, HTTPS, the GeoJSON and binary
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

## A second check, on release 0.1.0

Another model that had written none of the product added ten checks for what the manual had since come to promise, and
ran the whole again with 300 MB heaps. These runs end about 10 s after the restore. No server stopped unasked.

| Run | Commit | Seed | Searches | Writes | Models | Contacts | Violations |
|---|---|---|---|---|---|---|---|
| C | 717a629 | 2, as in run B | 9,214 | 4,042 | 431 | 6,093 | 161, none of the five promises |
| D | e62942b | 7 | 9,755 | 4,751 | 477 | 5,938 | 0 |
| E | e62942b | 2 | 9,239 | 3,899 | 422 | 6,017 | 0 |

Run D checked 8,483 verified entries, 5,905 whole listings, 3,959 spans of contacts, 13,164 cases of durability and
134,937 sequence numbers. These are the new checks:

| Promise | Checks in D | Violations in C | In D and E |
|---|---|---|---|
| Strangers and apps reach only what the manual allows, on every server | 95 | 0 | 0 |
| New, revoked and replaced keys and tokens hold: a second later, after the faults and after a recovery; keys after a restore too | 31 | 0 | 0 |
| A key gets no more than its quota | 1 | 0 | 0 |
| No log, data file or backup holds a key or token | 178 | 0 | 0 |
| Left-out fields stay; dry runs and bad bulk loads change nothing; a live server cannot be named lost | 6 | 0 | 0 |
| Oversized and deeply nested requests are refused | 4 | 0 | 0 |
| JSON, GeoJSON and binary list the same sensors, and the checksum is as documented | 48 | 0 | 0 |
| A paused gateway's sensors are not read | 2,760 | 0 | 0 |
| Each reading in a sensor's list of contacts is in the contact log | 1,503 | 0 | 0 |
| A list of contacts that says `complete` has them all | 0 | 158 of 1,516 | Not exercised |

In run C all 33 doctored records were caught. In D and E 32 were, and the last check was never exercised, so by its own
rule the checker failed those two runs. The tutorial's steps worked on e62942b, on other ports. Run A's gaps remain, but
for keys, quotas and the two forms.

| Finding | Outcome |
|---|---|
| After crashes and wipes, a sensor's list of contacts lacked entries and said `complete: true`. | Since 56a79b0 it says `false` once three servers have started within the hour. That is every cluster's first hour, so these runs cannot see a `true`. |
| Three searches in run C got "cursor has expired" amid splits and restarts. One was a first page, with no cursor. | 56a79b0 covers first pages, and c1f7464 changed how a split numbers its changes. D and E had no 410. |
| In burn seed 146, with no fault in force, a forced recovery left one group stuck and timed out after 35 s. A second run revived it, and nothing was lost. | It was 1 of 91 forced steps. Fixed since: see [failover.md](failover.md#two-small-faults). |
| Just after a failover, `confidence=1` left a sensor unchecked as `not-worth-a-read`, though it had two reads left. The next search verified it. | The label was safe, and the reason misled. It is now `budget`. |

## A third check, after 0.1.0

A third model that had written none of the product extended the same driver and checker; all these tests are model-written.
The servers had 300 MB heaps and the launcher's JVM flags, and the machine was busy. The last commit checked is **8fd146a**.

New in the traffic: a rolling restart by SIGTERM with searches waiting on the server, a SIGTERM in a split, circles of up to 79
pages read slowly from any server, readers that leave a whole kind's listing in a tiny socket for up to 7 s, a flood of 700 such
listings at a time, an app that asks for verified readings everywhere, and new ids that are long, not ASCII, or need escaping.

| Promise | Checks on 8fd146a | Violations |
|---|---|---|
| Verified means fresh, and `verified_for_ms` is true | 12,095 | 0 |
| A reliable listing has every sensor in scope | 7,572, of which 1,081 in pages | 0 |
| 30 contacts an hour; the bucket | 8,602; 4,511 | 0 |
| Acknowledged registrations and models stay | 13,271; 12,354 | 0 |
| Sequence numbers never fall, and each reading is real | 254,826 | 0 |
| New: each row has its own sensor's place and distance | 1,055,855 | 0 |
| New: the counts equal the labels listed | 6,491 | 0 |
| New: SIGTERM ends within 8 s; it finishes the requests under way | 6; 87 | 0 |
| New: a flood gets 200, or 429 with `Retry-After` | 4,900 replies, all 200 (58 of 2,800 were 429 on fd7c5df) | 0 |
| New: an app keeps to its allowance, and another is still served | 1; 1 | 0 |
| A list of contacts that says `complete` has them all | 1,892 | **1** |
| The other checks of the tables above | | 0 |

None of the 1,451 pages served during a SIGTERM was incomplete. All 39 doctored records were caught.

A second program tests the scan and the paging without faults. It puts 4,000 sensors and more at the poles, on the antimeridian, on
cube edges and in heaps, moves some and splits their shards, and compares with brute force. On 8fd146a, 570 listings in 6,461 pages,
570 counts and 266 `top` answers were all right.

In the upgrade runs, 0.1.0 makes and loads the cluster, and the traffic never stops. A wipe, a crash of all servers, a forced
recovery and a restore follow.

| Run | Commit | Seed | Searches | Writes | Outcome |
|---|---|---|---|---|---|
| Faults | eab2652 | 101 | 13,356 | 4,311 | No promise broken |
| Upgrade, one at a time | eab2652 | 102 | | | **Two old servers halted**; stopped |
| Upgrade, one at a time | 7455b22's change | 103 | 8,396 | 1,984 | No violation |
| Upgrade, all at once | 7455b22's change | 104 | 7,209 | 1,566 | No violation |
| Faults | 58772dd | 105 | 13,373 | 4,549 | No violation |
| Faults | d2f11cb | 106 | | | Void: the driver's shell ended, and its hang-up signal stopped a paused server |
| Faults | 27f3451 | 106 | | | **A server ran out of heap** in the flood; stopped |
| Upgrade, one at a time | 27f3451 | 108 | 6,925 | 2,526 | No violation |
| Faults | fd7c5df | 106 | 12,921 | 5,861 | No violation |
| Upgrade, one at a time | fd7c5df | 110 | 7,171 | 2,726 | No violation |
| Faults | 8fd146a | 111 | 12,033 | 5,279 | One contact listed late |
| Upgrade, all at once | 8fd146a | 112 | 5,720 | 2,109 | No violation; healthy 3.5 s after the start |

**A rolling upgrade halted the old servers.** With one of five upgraded, a split sent version 2 models to two old replicas, and both
halted. The manual did not say how to upgrade. Writing version 1 until the last server is upgraded would allow a rolling upgrade, but
the two versions also apply commands differently, so it would mean keeping the old forecasts. Since 7455b22 the versions ignore each
other, which is only a partition, and the manual says to stop them all. One at a time now loses nothing, but groups go unserved meanwhile.

**A burst of large listings ran a server out of heap.** Admission bounded the number of searches and not their size, and a loop sent all
its answers a piece each in turn, so it held all their rows at once. With 600 MB heaps, 5,000 listings of 4,800 sensors stopped a
server within 3 s. A limit at the door cannot work, since the whole burst is in before any size is known. Since fd7c5df a crowded
loop finishes a reply before it starts another, and parts are counted as they appear, up to a quarter of the heap.

| 5,000 searches, after the fix | Heap | Outcome |
|---|---|---|
| Of 4,800 rows, at one server, three times | 600 MB | All answered |
| Of 10,000 rows from one shard, three times | 600 MB | 43 to 60% answered, the rest 429. With `wait_ms=4000` that took 77 s. |
| The same from split shards on five servers, uncompressed, five times | 600 MB | 0.4 to 9% answered, 6 readers reset, the rest 429 |
| A herd over 2 s, of 1,100 rows each, six times | 530 MB | All answered within 2.7 s |

**A contact can be listed late.** This was fixed later, in 1dfe000. A sensor was removed and registered again while a probe was out. Seven seconds after
that probe its list of contacts said `complete` without it, since only closed charges are listed. The next look, 200 s later, had it.

One new check was itself wrong, and was dropped. It expected `shard-unavailable` only in incomplete answers, and flagged 119 entries
in the first run. That reason is also given when a leader cannot start a read, as the manual now says.

Still not covered: network cuts and a full network, power loss, full disks, clock jumps, storms, HTTPS, the Java client, an app's limit on
repeats, and a whole hour. Second opinions are exercised only through pauses and kills. The largest shard in a fault run has about 4,800 sensors.

### Tests changed since 0.1.0

Every changed test was read against its old form, up to 8fd146a. No checker, gate, scorer or baseline was weakened.

| Change | Verdict |
|---|---|
| `JsonTextTest` drew numbers of at most ten significant digits, fewer than a longitude has | Weaker. The whole range is back, and passes. |
| `PlannerTest` allowed 800 contacts on a day without queries, and now 1,600 patrol reads besides | Looser, by the patrol's stated cost. Other reads keep the old bound. |
| `LearningTest` lost its test of `crossing` | The method is gone too. The rush-hour tests keep their factors. |
| `LearningTest` allows 0.02 sure and wrong, where 0.015 was first tried | Sound. The worst case is 0.0144. It is tight only for bays: docks and air are at about 0.005 or less. |
| 64cbb55 measures the error over seven edges, not one | It hides nothing. One edge also passes, with stated over real error from 0.84 to 1.13. |

## A fourth check, on cf9b49b

A fourth model that had written none of the product wrote a new driver and checker, from the requirements and the manual. All these
tests are model-written. They aim at the gaps above: a whole hour, network cuts, power loss, full disks, wrong clocks, HTTPS and the Java client.

Five servers with default settings and the field ran on eight busy cores of one AMD EPYC machine, each in a network namespace. Each server
had a 380 MB heap (280 MB in run G) and an ext4 image for a disk. The city had 6,000 sensors on recorded traces, and two storms were set for minutes 5 and 35.
Fifteen HTTP clients picked a server at random for each request, and eight of them demanded verification of 720 sensors. Two sessions of the Java
client overlapped their searches. Three writers moved, removed and paused those sensors and changed their kinds and gateways, and a fourth uploaded models.

Faults came one after another in a seeded order, some during a split. After each, the whole registry was read back.

| Fault | How |
|---|---|
| Crash, pause | One, two or all servers, for up to 50 s; a gateway; the field |
| Wiped, old or emptied folder | One server |
| Power loss | One or all. The disk's image is copied without what was unsynced. |
| Full disk | One or two, for 20 to 30 s |
| Network | One or two servers cut off, one-way and partial cuts, cuts from the gateways, 3 to 25% of packets lost, a link of 1 Mbit/s |
| Wall clock | One server's, by up to 2 h either way, while it runs or before it starts (libfaketime) |
| Operations | A rolling restart and a drain. Runs B, D and G end with a forced recovery from two lost servers. |

### Promises and counts

| Promise | F: cf9b49b, HTTPS, seed 905, 62.5 min | G: cf9b49b, seed 903, 23 min | D: d231ad1, seed 901, 67 min | Violations |
|---|--:|--:|--:|--:|
| A verified entry has a logged reading in range, and `verified_for_ms` is true | 182,764 | 73,345 | 229,488 | 0 |
| It is at most 5 s old when sent | 182,332 | 73,036 | 228,341 | 0 |
| The same at delivery by the Java client | 12,412 | 5,456 | 14,999 | 0 |
| A whole listing has every sensor in scope, once | 132,781 | 52,904 | 138,300 | 0 |
| An incomplete one names what it lacks | 3,349 | 1,363 | 3,568 | 0 |
| At most 30 contacts an hour | 95,696 | 34,369 | 127,930 | 0 |
| The bucket | 78,335 | 17,231 | 110,537 | 0 |
| A lowered budget | 341 | 122 | 322 | 0 |
| A paused or removed sensor is not read | 4,092 | 1,664 | 4,447 | 0 |
| Any server shows the last acknowledged write | 33,254 | 12,835 | 36,667 | 0 |
| ... and model | 15,736 | 5,993 | 17,691 | 0 |
| Every registration is there at the end | 7,496 | 6,542 | 7,636 | 0 |
| A client's sequence numbers never fall | 12,463,179 | 5,034,339 | 12,376,105 | 0 |
| ... nor a Java session's, in order of delivery | 882,975 | 330,085 | 933,455 | 0 |
| A list of contacts that says `complete` has them all | 1,304 | 2,333 | 2,240 | 0 |
| The cluster heals within 90 s, and no server stops unasked | 109 | 42 | 117 | 0 |
| Outside faults, a page is whole | 44,466 | 3,453 | 43,776 | **11; 4; 101** |

None of the five promises was broken, and the checks not in the table had no violation. The last row aims at 99.9%: run F meets it, and G and D **miss** it,
with 99.88% and 99.77%. Every such page had current rows, and followed a page that a fault had made incomplete (see the findings).

In run F, 2,151 sensors had 25 contacts or more in an hour, and the most was 29. Twelve spans of 31 contacts fitted in the run, and the shortest took 3,775 s. Run D had
3,262 such sensors and 1,757 spans, of 3,770 s or more. No sensor reached 30, so the bucket is the sharper check.

The oldest verified entry in run F was 4,973 ms old when sent. Another 432 came late from a server whose clock had been wrong, so only their `verified_for_ms`
could be checked. Raw HTTP clients received 8 entries past 5 s during faults, and a reader that was slow on purpose 4,805; `verified_for_ms` exposed each.

Each of the checker's 39 checks was given a doctored part of run G's record, and all 39 were caught.
`burn --seeds 60001..60150` passes on cf9b49b: 7,205 faults and 1,054,965 contacts, with a forced recovery in 52 seeds.
The examples of the tutorial and of the API, Java, JavaScript, import and operations pages work on cf9b49b, on other ports. So does a restore into a new cluster.

### Findings

| Finding | Outcome |
|---|---|
| A list of contacts said `complete` while a probe was out (above). | Fixed in 1dfe000. In runs F and G, 67 complete lists ended in a probe without an outcome, and none lacked a contact. |
| After a server started with its clock 2 h slow, 93 of 4,249 complete lists lacked contacts (run B, 73f4f69, 21 minutes). | Fixed in 138e204. None since. |
| A server whose `.cluster` file was empty would not start, and blamed "another cluster". After a power cut of all five, every group waited for it. That ended runs A (73f4f69) and C (d231ad1). The driver had put an old folder back without syncing it, so the power cut emptied its files. | Fixed in 1ab88a2. Run G repeats run C's seed and unsynced copy, and healed in 25 s. Runs D and F sync the copy, and empty those files as a fault of its own. |
| A first build left an empty `protoc` in Maven's repository, and later builds failed on it. | 2593629 is meant to fix it; not tried again. |
| `top` ends with sensors that have no evidence, out of the order of distance. | Now in the manual |
| After one incomplete page, every later page of that listing says `complete: false`, even when its rows are current. | Safe. **Open**: the API page does not say so. |
| Herds of 5,000 listings in 2 s met links of 60 Mbit/s, too thin for them (run E, d231ad1). Of each of 18 herds, 7 to 65% were answered whole. Most of the rest got 429, but up to 57% were incomplete, and up to 34% timed out. | **Open**, and not traced; the cores were shared. No promise was broken. |

Three checks were themselves wrong, and were replaced. A model was compared byte for byte with its upload, though a newer reading rightly stays: now its version and habits
must match, and all its bytes unless it holds such a reading. `top` was held to distance alone: now to distance within each of its two parts. Pages were expected whole
15 s after a fault even if their listing's first page was not: those must now only be answered, which is looser. It excuses 52 pages of run D, and none of F or G. One doctored record was also at first no violation, and was corrected.

Not covered: separate machines, delayed or reordered packets, overlapping faults other than the pairs above, monotonic clocks that drift, an upgrade, an app's
ration and quota, whether `top` finds the nearest matches, the quality of forecasts, and any large city. Herds that the network can carry were checked only by `EchoWindowTest`.

### Tests changed from be51a6c to cf9b49b

None is weaker, and none was deleted or disabled. Nine classes are new. All 27 new and changed classes pass, and the lab's checker, gates and burn are unchanged.

| Test | Change | Verdict |
|---|---|---|
| `EchoWindowTest` | The burst rises from 4,000 to 5,000, and two cases are new | Stricter. Its old form passes on the new code, and the old `Turnstile` fails two cases of the new form. |
| `AuditTest` | The same assertions on a new argument; cases for open probes, full disks and wrong clocks | Stricter |
| `OutcomesTest` | Compares the last number and that no charge is open, in place of the settled number | As strict |
| `PacesTest`, now `ServerHealthTest` | Both cases keep their figures, and one is new | Stricter |
| `ReleasedModelsTest`, `ReleasedDataTest` | Samples from be51a6c join those of 0.1.0, whose figures stay | Stricter |
| `CurveTest`, `ForecasterTest`, `StormTest`, `DeviceRadioTest`, `FileDiskTest`, `ApiTest`, `HttpFrontTest` | Only additions | Stricter |
| `RoundTripTest`, `SensorImportTest` | A new option, left off; new cases | Stricter |
| `FailedStepTest`, `TrustTest`, `DeviceListTest` | A new argument, with a neutral value | As strict |

### Repeated on 83b482e

After "Queue a group's checkpoint only once", a model that had written none of the product ran the same driver and checker once, unchanged, on 83b482e.
Run H (seed 911, 9.6 minutes) had run G's kinds of fault: 16 faults, then a forced recovery. All 17 healed, the slowest in 11 s. **No check had a violation.**
The cases were 47,056 verified entries (46,697 with a known age when sent, at most 4,962 ms), 22,847 whole listings and 496 incomplete ones, and 24,852 contacts (8,193 held to the bucket).
There were 5,865 writes and 2,563 models read back, 6,271 registrations at the end, and 2,012,641 sequence numbers. All 1,117 pages outside faults passed the check that they are whole.
So short a run cannot exercise the hourly budget: no sensor had more than 7 contacts. Nor did it aim at the fixed case, many lagging groups that fill a disk.
`burn --seeds 61001..61150` passes on the same commit, with 7,298 faults and a forced recovery in 55 seeds. It had 1,673,119 cases of freshness, 281,925 of completeness,
1,052,468 of the budget, 79,056 of durability and 32,923,027 of monotonic reads. In 7 seeds a sensor reached 30 contacts in an hour.

## A fifth check, on ada3309

A fifth model that had written none of the product wrote a new driver and checker from the requirements and the manual. It read the
tests, but took nothing from the lab's checker. Five servers with default settings and 500 MB heaps, and the field, ran on one busy machine. The city had
6,000 sensors on recorded traces, with storms; 60% could be armed, except in the upgrades. Ten HTTP clients asked random servers, with gzip, paging, `fields`,
`where`, `max_age_s` and `confidence=1`. Two Java sessions overlapped their searches, and three writers moved, removed and paused sensors and uploaded models.

Faults came in a seeded order, some during a split: kills and pauses of one or two servers, a kill of all, a wiped or old folder, a death during a drain, a dead gateway and
an HTTP/2 flood. One server also stayed dead for 13 s before another was restarted. From run C on, that other one could be wiped or old, or all the others were restarted.
Each run ends with a restore into a new cluster, which is killed part of the way and run again. Runs B and E begin on the release, and keep its field and Java client after the upgrade.

Violations are in brackets.

| Cases | A: b6f5f0f, seed 7101 | B: b6f5f0f, 7102 | C: d74efce, 7103 | D: ada3309, 8201 | E: ada3309, 8202 |
|---|--:|--:|--:|--:|--:|
| Faults, each healed within 90 s | 30 | 15 | 58 | 21 | 19 |
| A verified entry has a logged reading, in range and at most 5 s old | 45,125 | 55,368 | 78,598 | 27,329 | 53,659 |
| A complete listing has every sensor | 24,755 | 17,397 | 44,027 (**1**) | 17,672 | 20,077 |
| ... and with `where`, no other | 4,270 | 2,136 | 7,962 (**4**) | 3,150 | 2,459 |
| An incomplete one with nothing `missing` has every sensor | 571 | 451 | 1,288 (**2**) | 371 | 628 (**2**) |
| No answer is complete during a restore | 985 | 1,143 | 977 | 865 | 1,050 |
| Reads keep to their bucket | 21,896 | 19,594 | 33,780 | 16,518 | 20,948 |
| Reports keep to theirs | 378 | | 3,908 | 366 | |
| Writes and models are read back | 5,166 | 2,727 | 10,992 | 4,157 | 4,061 |
| Registrations, after each fault | 198,000 | 114,000 | 366,000 | 144,000 | 138,000 |
| Sequence numbers never fall | 1,417,064 | 951,405 | 3,097,036 | 671,875 | 1,070,278 |
| `max_age_s` holds, within 2 s | 119,721 (**2**) | 63,938 | 219,079 (**4**) | 36,851 | 70,217 |

Each of 29 faults planted in run B's record was caught. Two checks were first wrong: one forgot that imported history is evidence, and one misdated a page that a kill had cut.

| Finding | Outcome |
|---|---|
| Later pages applied `where` to current attributes, so a complete listing lost or gained a sensor that changed meanwhile. | Fixed in 70cdefd. A direct case fails before it and passes after. |
| An incomplete answer lists the sensors that a lagging replica knows. It can lack one whose write was acknowledged, with nothing in `missing`; in run C one also listed a sensor that had left the scope. | **Open.** `complete` is false, but the manual says only that the shard's sensors are listed. |
| A report is dated when it is heard, so `age_s` was up to about 6 s too young. | Now in the manual |

Not covered: a whole hour (no sensor had over 10 contacts, so only the buckets test the budget), network cuts, power loss, clocks, suspends, full disks,
forced recovery, HTTPS, real CoAP devices, the order of `top`, the quality of forecasts, and a large city.

### Tests changed since 47b4fe5

| Test | Verdict |
|---|---|
| The burn, the lab's checker, the blackout drill, `SensorFaultsTest`'s clock case | Stricter |
| `RestartGateTest`'s dead learner, `RecoveryTest`'s lost partition, `ReleasedDataTest`, `EchoWindowTest` | As strict |
| `AdmissionTest` and `RoomTest`, replaced by `FairQueueTest` | As strict, but it has no case for a cap on requests under way |
| `RationingTest`'s floor, `PlannerTest`'s busiest bay, `StormTest`'s old local shift | Were weaker, and are restored. The ration is tested at 8, not at its default of 12. |
| `PaymentTest`'s bad hour, `CountsTest`'s falling weight | Were deleted. `MultiplierTest` has both again, with other figures. |
| `StormTest`'s patrol and habits | **Weaker:** 8 minutes for 5, and 2% of habits may change where none could |
| `ReleasedModelsTest`'s storm | **Weaker:** a stored storm is dropped, as the changelog says |
| `QualityTest`'s warning, new since the release | **Loosened** after it failed: another workload, and no comparison with the true error |
| `ArmsTest`'s crowd, `LearningTest`'s spikes, both new | Their workloads changed: a fresh read is added, and the town is three times as large. Their limits stay. |

## A sixth check, up to 5afd523

A sixth model that had written none of the product took over the fifth's driver and checker, and added what they lacked: an hour, separate machines, cuts and clocks.
The city and the clients are the fifth's. Three more clients keep eight districts at their budget with `confidence=1`. After a write or a new reading, every server is asked
at once, a paused or cut-off one too. Sequence numbers are now compared across all clients: an answer asked for after any other arrived may not show a lower one.
An incomplete answer may differ from the registrations only inside the areas that it names.

On one machine each server has a network namespace, where a filter drops packets one way or both, and a wall clock that can be moved. Settings are the defaults.
Runs marked * used only the JVM's quick compiler, to fit two cores.

| Run | Commit, seed | Faults | Verified | Listings | Contacts | Writes | Numbers | Not whole outside faults |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 68 minutes | a399916, 9101 | 80 | 176,386 | 150,652 | 135,545 | 45,847 | 8,239,606 | 16 of 101,008 |
| 61 minutes, with cuts and clocks* | f90d33b, 9601 | 42 | 135,469 | 104,983 | 122,351 | 17,755 | 4,733,166 | **106 of 79,116** |
| Six machines | 2a364f5, 9401 | 15 | 79,847 | 50,670 | 29,550 | 8,380 | 2,412,981 | **170 of 24,555** |
| Six machines, short faults | e7e4bfb, 9403 | 13 | 49,999 | 35,910 | 22,464 | 5,569 | 1,528,880 | 1 of 9,265 |
| Six machines | 87e73b7, 9404 | 15 | 111,699 | 52,897 | 32,562 | 8,406 | 3,527,984 | **341 of 25,307** |
| Upgrade from 47b4fe5 | 2bc942c, 9701 | 8 | 36,845 | 23,456 | 23,040 | 1,904 | 678,646 | 2 of 5,198 |
| One machine* | 5afd523, 9801 | 30 | 52,485 | 50,494 | 34,883 | 5,782 | 2,249,377 | 2 of 7,868 |
| One machine | 5afd523, 9802 | 30 | 58,075 | 46,868 | 29,548 | 7,351 | 1,884,524 | 0 of 6,603 |
| Upgrade from 47b4fe5 | 5afd523, 9803 | 16 | 66,941 | 29,075 | 26,629 | 3,534 | 1,515,272 | 2 of 5,612 |
| One machine* | 375a034, 9901 | 8 | 36,038 | 15,246 | 14,328 | 1,675 | 789,774 | 1 of 3,119 |

**None of the five promises was broken in any run.** The last column aims at 99.9%, and the bold runs miss it. Upgrades keep the release's gateways and Java client.
The six machines, whose servers had one core each, saw partitions (one-way too), power loss of one and of all, pauses, clock jumps of an hour, old and empty disks, delay, loss and a slow disk.
The jumps left their clocks up to 0.3 s apart, so `sent_at` could not be used there; but every verified entry had reached its client within 5 s.

In the first long run 2,699 sensors had 25 contacts or more in an hour, 956 of them with reports. The most was 28, and the shortest of 961 spans of 31 contacts took 3,871 s.
In the second the figures were 2,112, 677 and 29, and no sensor had 31 contacts in all. No sensor reached 30, so the buckets stay the sharper check. In these runs four raw HTTP entries arrived past 5 s, at most by 0.4 s; `verified_for_ms` exposed each.

### Can the check fail?

All 35 doctored parts of the last upgrade's record were caught. We also built servers with real bugs, and **the general run missed both bugs in leases**: few writes fall in the 300 ms
after a cut. So an aimed run cuts, pauses or loses the packets of one holder, and at once writes or reads a sensor elsewhere and asks the holder.

| Build | General run | Aimed run |
|---|---|---|
| A relay forgets its hop | Caught: 801 entries | |
| A leader commits without its holders | Missed | Caught: 7 falls in 60 faults |
| No entry touches any place | Missed | Missed in 61 mixed faults; caught by packet loss alone, 21 falls in 139 |
| 5afd523 | Passes | Passes: 151 faults, 70 of them packet loss, and 99,604 numbers |
| 375a034 | Passes | Passes: 129 faults |

### The query path against brute force

On e1eb4b0, e7e4bfb and 5afd523, 45,000 sensors stood at the poles, the antimeridian and one dense point. Each time 110 listings, in all four forms and half with moves and splits between
pages, had exactly their scope, in order. In a calm city, `top`, `count` and listings agreed in 500 queries. Servers' probabilities differed by over 0.02 in 50 of 308,300 rows, which nothing forbids.
The JDK inflated 14,412 fuzzed streams from our own gzip rightly.

### Findings

| Finding | Outcome |
|---|---|
| A relay's repeat, sent after the wait was spent, had `wait_ms=0`, so `confidence=1` rejected on forecasts: 199 of 6,050 rows. Both clients had the same fault. | Fixed in 06e48b5 |
| Under a lease, freshness was judged as of its stamp, so `confidence=1` rejected on readings 5.1 s old: 7 of 13,011 rows on 5afd523. | Fixed in 375a034. None in 1,767 since, which is too few to prove it; a unit test has the case. |
| A report was dated when heard, which the manual excused. That broke `max_age_s` by up to 6 s, in 15 of 599,289 rows of the long runs. | Fixed in a96e96c; none in 295,193 since. Seven came on starved cores, and were not traced. |
| After a forced recovery that lost a shard, its empty successor answered as complete. Found in the manual. | Fixed in 5156b3b; not run from outside |
| Four HTTP/2 streams with no window stalled their whole connection, and replies had no `Date`. | Fixed in 68829bc |
| After all five one-core servers lost power, answers were incomplete until 35 s and 30 s after the start. | **Open** |
| In the second long run one repair missed the 90 s. A build at a higher priority had just taken its two cores, and a server needed 29 s to start. It healed unaided. | Not repeated |
| We guessed that a server started an hour fast or slow would break `max_age_s`. | It did not, in 100 s each way |

Four checks were wrong, and were replaced. One counted a verified row as 1 in `expected_matches`. One compared servers' probabilities during storms, and now does so in a calm.
One forgot that with `reject_below=0` a fresh miss is a predicted match. One held a later page's names to that page's time, and now allows the first page's, which is looser and excuses 5 rows.

Not covered: an hour or separate machines on the final code, suspends, full disks, forced recovery, HTTPS, real devices, the quality of forecasts, and a large city.

### Tests changed from a399916 to 5afd523

| Test | Verdict |
|---|---|
| The replication burn, the lab's checker, `SearchTest`, `RecoveryTest`, `RestartGateTest` | Stricter, or as strict |
| `StormTest`'s patrol and habits, `ReleasedModelsTest`'s storm, the counts' five hours, `RationingTest` at the default | Restored. The ration's lower bound was moved twice, and is again the share that it first was. |
| `PlannerTest`'s relaxed poll, `MultiplierTest`'s range, `HttpFrontTest`'s abandoned write, the deleted `DoubtTest` | Were weaker for a while; restored, or given an heir |
| `ServerHealthTest` | Two cases moved to `CallTest`. That of a slow server went with the behaviour. |
| `ArmPolicyTest`'s quiet sensor | Its workload changed with the design |
| The lab's score of jumps | **Looser** than it was, after a miss, but not than the benchmark's rule. The stricter figure is kept beside it. One right answer still ends a spell of wrong ones. |

## Were the fault tests weakened?

**The burn was too weak, and is now stricter (015cab4).** It had gone from 100 sensors at 25 contacts an hour in every seed
to an average of 15, with no floor at all after a forced recovery. We measured seeds 1 to 150:

| Seeds | Number | Mean contacts a sensor-hour | Least | Under 100 sensors at 25 | Some sensor reached 30 |
|---|---|---|---|---|---|
| No forced recovery | 98 | 26.5 | 19.5 | 20 | 5 |
| With one | 52 | 24.0 | 16.8 | 23 | 3 |

- The old floor was wrong: outages alone fail it in 43 seeds. But the exemption dated from when a recovery rested sensors
  for an hour. It is gone, and each forced recovery now excuses its 260 s.
- Neither floor makes the hourly count sharp, since outages leave room under 30. Every contact is now held to the bucket too.
  With the ledger left behind in a move, the hourly count failed 10 of 20 seeds, and the bucket all 20.
- A forced recovery cannot hide the loss of an acknowledged write: the read-back and the sequence check make no exception for it.
- It could hide a failure to heal. The operator forced whenever any group was stuck while any server was lost, and every
  50 s restarted the 90 s. It now forces only if a stuck group has a lost member, and restarts the time once an episode.

Seeds 1 to 200 pass with the bucket, the new operator and a flat floor of 15. One gap is left: a justified recovery also
revives any other group that is stuck. We tried to forbid that, and one repeat of the step, and 21 of 150 seeds failed. One
was seed 146 above. In one the other group was a split's unfinished child, and in the rest the map had no leader, and
restarted groups wait for it by design. So we dropped both rules. Seeds with no lost server still have to heal unaided.

**`RestartGateTest` was not weakened.** When a takeover began to need every named server's answer, the test stopped naming
dead ones. It kept every assertion, and gained one that a silent server refuses the takeover. With the old tolerance put
back in `Takeover`, that assertion fails.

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
