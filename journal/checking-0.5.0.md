# Checking 0.5.0

An independent check, by a model that wrote none of the product, listed the promises again, read what had changed in the checks, and ran real processes.
The runs shared one machine of 32 cores with builds and replays. They had a higher priority than those, and the machine was 1% to 10% idle.

## What the list and the checks lacked

The list had rows for the new forms of search and for the feed, but none for the new devices or for merges. Several checks also asked only that nothing wrong be said, so saying nothing passed them.

| Promise | What passed before | The check now |
|---|---|---|
| P157, `any` | An answer that is always empty, or far away | It follows a search that verified. It must be as long as the matches just verified, and within `slack_m` of them. |
| P161, tiles | Any points at all | There is one point for each sensor, and none is verified or has a reading. |
| P162, looking causes no read | It was not exercised. | One kind is only looked at, in seven ways. Its reads are compared with those of a twin kind that no app asks for. |
| P163, `reads_per_day` | It had no row. | About 90 busy or moving sensors have a limit of 1, 2, 240 or 480. Their counts and their spread are checked. |
| P164, P165, sleepers and LwM2M | They had no rows. | Nine devices on Leshan's client log each request that reaches them. Six sleep. Sensors that are marked as sleepers behind the field's gateways must never be read. |
| P166, heartbeats | It had no row. | A source pushes, states its coverage, reconnects and goes quiet. Silence must count only when the rules allow it, and must count when all is well. |
| P167, brief changes in a watch | It had no row. | A story pushes a match and its end in one request. |
| P168, limits of the new forms | It had no row. | A story |
| P169, merges | No real run had one. A merge waits ten minutes after a change of the metadata's leader, and every plan changed it sooner. | The stage `merges` waits for them under load. |
| P180, P181, the feed | An invented line, a lost push that no search had shown, and lines lost after they were first read | Each line is in the contact log, and each acknowledged push has one. A second reader gets them all again after the last kill of all servers. |
| P4, P44, P46, P63, P64 | The loss of `heartbeat_s`, `reach` or `reads_per_day` | Writes change these too, so every look-up, export, backup, rescue and restore is held to them. |

Each new check has a planted lie, and `doctor.py` caught each on a record that had material for it.
A run of minutes cannot show a day's limit of 240, so the spread stands in for it. Merges are checked only outside faults, since one of this size takes well under a second. The burn has merges amid faults.

**Wrong guesses.** The new checks were wrong in four ways at first.

- P162 began as "almost no reads", and saw 77 in five minutes. The planner reads every new sensor once to learn it, whoever asks. A fixed bound could not tell that from demand, so the twins were added.
- The twins then differed by 31 reads to 4 after a storm. The servers' lists showed that all of those were sentinels, which come in bursts when a shard notices a storm, so the statistics did not fit.
  The counts are now compared only until the first storm. For the whole run, no read of that kind may have a purpose that takes demand. That allows no slack, but trusts the purposes that the servers state.
- The story of P167 listened for 5.5 s, and needed a status that comes every 4 s. Three runs gave up at their start for that reason, before any fault. They were run again with the same seeds and plans.
- The check of upgrades expected `model_outdated` to stay as it was. That flag follows the forecast of what neighbours share, and ended for 42 sensors between two look-ups. It may now change with time, but may not vanish from all sensors. The copies must agree on it, and a restore must keep each one. Only some runs have such flags.

## Runs

All had `--load 0.5` and recorded traces. [The results](../docs/results/promises.md) have their sizes.

| Seed | Servers | Options and plan | Flagged |
|--:|--:|---|---|
| 500301 | 3 | `--fleet --plan each,mix:120,calm:3720`, with the checks as they were before | P100, in 3 of 966 watches |
| 500302 | 3 | `--fleet --races --plan merges,export,recovery,mix:40,restore,calm:280`. It had eight merges, and its recovery was a rescue. | P100, in 4 of 265 |
| 500501 | 5 | `--plan power-cut,freeze,leases:45,mix:120,two:8,in-place` | Nothing |
| 500502 | 5 | `--zones --plan slow,zones,sites:90` | Nothing |
| 500503 | 5 | `--races --plan recovery,mix:40,restore,calm:30`. Its recovery was a rescue. | Nothing |
| 500303 | 3 | `--fleet --plan calm:45,power-cut,rough:90,mix:90,slow-watch` | P162, by the check's own mistake |
| 500304 | 3 | `--fleet --races --plan calm:45,leases:45,mix:120,recovery` | Nothing |
| 500504 | 5 | `--plan power-cut,leases:45,mix:120,two:8,restore` | Nothing |
| 500305 | 3 | `--fleet --plan mix:50`, after the last fix to watches | Nothing |
| 500505 | 5 | `--plan mix:50`, after the same | Nothing |

**P100 is the product's.** A watch [says that it skipped a change](bugs/watch-says-skipped-needlessly.md) when it skipped none. In each case that was traced, a sensor for which the watch had no number got a reading, after a move or a restore.
The check was left as it is, so a long run usually reports it.

In the calm hour, 4,294 of the 6,959 sensors that were contacted had 25 contacts or more in some hour, and 1,374 had exactly 30. None had more.

## Upgrades

`lab/upgrade_data.py` has a release write three real folders and a backup. They hold 2,951 sensors, a kind, a gateway, settings, a key and a revoked one, 40 models fitted from a history, and 200 readings. From 0.3.0 on there are 100 pushes too.
Sensors are rewritten while a server is dead, shards are split, sensors are moved and removed, and one server is refilled from an empty folder. The script then follows the manual, and compares everything on every server four times:
after the upgrade, once it is finalized, after more writes and a kill of all servers, and after a restore of the old backup into a new cluster.

To compare the replicas with no change to the product, it rescues each folder alone and compares the three files. Those have every field and model, but no readings, and nothing of what neighbours share.

| From | To | Result |
|---|---|---|
| 3c08a826 (0.4.0) | adb4a9b2, b646c36b and 258381a7 | Whole, and the copies agree |
| 6146ec24 (0.3.0) | adb4a9b2 | The same |
| a22198db (0.2.0) | adb4a9b2 and b646c36b | The same |
| aa481e6 (0.1.0) | adb4a9b2 | The same |
| 47b4fe5 (0.1.0) | adb4a9b2 and 258381a7 | Whole, **but for 0, 2, 5 and 16 models in the four runs that compared them.** The backups came back exactly. |

That first build's learner is gone, so the readings in its log's last entries are learnt again by today's rules. Each such sensor had been read two or three times within a minute. This [has been so since 0.2.0](upgrade-to-0.2.0.md), but was not among the known issues.
In one run the third server briefly gave the old models, so the replicas probably differed. Their files agreed, but a later split may have hidden a difference. The script now compares them before that split too, and they agreed in both runs since.

`lab/upgrade` rolled three servers under 200 queries a second from 3c08a826 to b646c36b, back, and forward again, and then finalized. A search by id got a 409 until then, and a 200 afterwards.
Every promise was kept. The scenario missed the gate for abstaining, with 3.7% unchecked, which the script does not judge. Its check of armed devices was run by itself, and their worst hour had 30 contacts.

## Checks that changed since 0.4.0

The whole difference from 3c08a826 was read, for the guarantees, the list of promises, `lab/promises/checks`, and the lab's checker and scoring.

| What became weaker, or went | Cause | Done |
|---|---|---|
| P34, P37, the parts of P36 about a former gateway, and every rule about reports in the lab's checker | Arms were removed. | Nothing. The bucket now counts every contact, and P36 and P39 lost their excuses, so the rest is stricter. |
| P3 and P32 for a device that an earlier release armed | The same. A read cap keeps it within 30, but not within a lowered budget. | Nothing. Only `ARMS=1 lab/upgrade` checks it on real processes. |
| P140: a recovery no longer replaces the token or revokes push keys. | A rescue makes a new cluster, and a recovery turns the keys off. | Nothing. Both have new checks. |
| P61 went from "cannot serve" to "cannot change the metadata". | Lost servers that were only cut off go on serving a shard of which they are a majority. The guarantees also newly assume that no survivor's folder is an old copy. | The list's rule is to state the stronger form, and mark the excuse. It does so again, in P61 and P141. |
| P89 went from "comes from a cache" to "shows a cache". | The product did not change for the worse. The guarantees now admit what a gateway cannot see. | The stronger form is back, and P1 and P89 mark the excuse. |
| The guarantees no longer say that no promise rests on wall clocks. | The same. Pushes and restores did so before. | P66 marks it. |
| P52 no longer asks that `status` name a plain recovery after a power cut. | The cluster goes on by itself, and a check asks for that. | Nothing |
| P42: after a rescue, a model's version need only be 1. | A new cluster numbers uploads anew. | Nothing. The models' bytes are still compared. |
| P91 was not judged in a run with no reads. | A disaster spends the budgets. But this also excused a planner that never reads. | **Restored.** It is excused only in a run with a disaster. |
| P43 excuses a 503 in the second after any pause, and not only after repeated ones. | The check was wrong. The refusal must still say that the server stalled. | Nothing |
| P108 and P111 to P113 excuse a row with no reading and the reason `not-waited`, while a push may be under way. | The guarantees allow that for a reading that is being saved. For a bridge or a feed, "under way" is 30 s. | Nothing. A lost reading has another reason. |
| The scorer counts `any` under its kind too, and those answers are easier. | A new form | Nothing. The gate `other-lines` judges the kind without them. **The gate `slices` has no such twin.** |
| The scorer skips searches with own bounds, and the burn's rate of reads skips sleepers and daily limits. | New features | Nothing. The checker still judges them. |
| The burn does not compare the feed's unsaved chunks and `pin_floors` between replicas. | They are each replica's own. | Nothing |

## A second reading of six tests

| Test | Verdict | How that was found |
|---|---|---|
| `StaleCopyTest` | Stricter. It is no longer an expected failure, and asserts that the answer is incomplete and not empty. | Both of its tests fail with the fix taken out. |
| `plain_recover_forces_sound_groups.py` | As strict. It can no longer run on 0.4.0, whose metadata waits. | With the fix taken out it loses 20 of 120 pushes and exits with 1. With the fix, three groups were still electing, and none was forced. |
| `SearchRaces`, in the burn | As strict. Its planted bugs moved with the code. | `PlantedBugTest` still catches both. |
| `SearchRaces`, for jcstress | Stricter. It has three more races. | It was read, and not run. |
| `HeldUpLimitsTest` | As strict. It expects four times as many sensors, to get the same 32 shards, and still asserts their number. | It was read. |
| `EveryFieldTest` | As strict for the fields that remain, and a restore may change fewer. It no longer takes `reports` or an arm through each path, although a cluster has those until it is finalized. | It was read and run. |
| `PlacementPlannerTest` | **Weaker, in part without cause.** A slow server's crew now sheds data more slowly, which [was chosen](region.md). But the test allowed an hour. | It sheds some by 10 minutes, as the manual says, and all by 30. The test now asks for both. |

## The runs of earlier releases

The results page had these figures for 0.4.0.

- On d21e7505, runs on three, five and six servers had 32, 53 and 30 faults and operations, and 12.1, 13.8 and 4.6 million cases. One broke P61. [Their plans](checking-0.4.0.md#the-promises) are with that release's checks.
- [Runs on cores that were barely idle](promise-check.md#the-last-runs-before-030) kept the guarantees, but healing took up to 168 s.
- On 18c609dd, `harbinger replay` ran `long-faults` for 150 minutes with seed 17 and recorded traces, on three servers and on five. Neither broke a guarantee, and every answer outside faults was whole. Both missed the gates for abstaining and for verification.
- 2,010 sensors came through an upgrade from each of a22198db, aa481e6 and 47b4fe5. In three rolling upgrades from 0.3.0 no query failed, but in one [597 answers were incomplete](checking-0.4.0.md#the-final-code).
