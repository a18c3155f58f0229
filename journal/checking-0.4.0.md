# The last checks before 0.4.0

All checks were made by models, on real processes unless this says otherwise. They shared one machine of 32 cores with builds and tests, and it was mostly overloaded.

## Three checks of a1af8104

| Part | Finds | The worst |
|---|--:|---|
| Clients and connectors | 9 | [A held fault let an old value win](bugs/held-fault-lets-old-value-win.md), which 0.3.0 did not do |
| The operator's tools | 4 | [35 contacts after a restore before finalizing](bugs/restore-before-finalize-forgets-arm.md) |
| The record of clients' requests, against every promise | 3 | [A step of 0.1 s in one clock lost a push after a move](bugs/move-dated-while-in-doubt.md) |

All 16 are fixed as their scripts show them, but for the half of [mended-small-errors](bugs/mended-small-errors.md) that concerns moves. Several leave a narrower case in the known issues.
The worst bug of all came from reading a fix: [a recovery from a stale server took over a healthy cluster](bugs/stale-survivor-takes-moved-cluster.md).

The check of the record had ten cores of its own, which were 19% to 53% idle. In its calm hour no device of 7,042 had 31 contacts, and 492 had 30. Its rows on slow answers fell in spells when the host took 35% to 62% of the CPU, and were not run again.
P90 was missed then, with 36,564 of 45,000 searches whole within a second. It did not check P38, P41, P53, P65, P68, P72, P78, P107, P116 to P118, P121, P127 to P135, P138, P143, P145, P146, P149, P151 and P154 to P156.

## Checks of the fixes

| Fixes | Finds | Outcome |
|---|--:|---|
| [Gateways as witnesses](gateways-as-witnesses.md) | 5 | All were regressions that harmed clusters with true clocks. All are fixed, and four were checked again. |
| Feeds and forecasts | 4 | Two are fixed and were checked again. [One regression](bugs/backlog-with-fresh-end-left-unchecked.md) and [one gap](bugs/reopened-with-refused-count.md) are open. |
| Limits and keys | 2 | Both are fixed, and were not checked again. |
| Recoveries, backups and budgets | 1 | [A secret came back under its other name](bugs/revoked-before-restore.md). It is fixed as the script shows it. |
| That fix, writes during a recovery, and longer looks beside moves | 2 | [A renewed secret](bugs/renewed-secret-returns.md) and [incomplete counts](bugs/count-incomplete-beside-moves.md) are open. The script for the counts holds on a busy machine, where it makes fewer moves. |

Once more, most finds in fixes were made by those fixes. The lesson of the witnesses is general: a cure for a rare fault must be weighed against the commoner fault that it makes matter.

## The final code

After b1125519 the product changed only in the restore of keys and in the text of one refusal.

| Check | Commit | Result |
|---|---|---|
| All 310 scripts in `lab/bugs` | b1125519 | 306 hold, and three are expected to fail. `unchanged_key_said_to_have_ended` failed on that text, and holds on 9eb90466. |
| The 158 scripts as their finders first wrote them | 9eb90466 | Four fail in their set-up, since they predate the step that growing a lone server now takes. `removed_sensor_stays_missing` fails, since [forced metadata vouches for no backup](bugs/removed-sensor-stays-missing.md). The adapted copies of those five hold, and so do the others. |
| 410 new seeds, where 1,000 were planned | 140 on b1125519, 270 on 9eb90466 | 409 pass. 15441005 has too few contacts, and is not traced. |
| Every seed that has ever failed | b1125519 | 155 of 157 pass. 10700024 and 10008824 have too few contacts. Both force a recovery, and the second is not traced. |
| Upgrades with data from 47b4fe5, aa481e6 and a22198db | 7e8d02ba | 2,010 sensors with their versions and models, 30 readings, the kinds' models and a key all came through, also after a kill. |
| The demo, the archive, the Java client, and the pages on backups and a lost majority | f7b1bfcd | All work as written, outside the checkout too. |
| `harborline-day`, seed 792379 | f7b1bfcd | 2.967 contacts a sensor-hour. No hour fails. `slices` needs five seeds, and the other gates pass. |
| `storm-front` | a1af8104 | 42,133 extra contacts in the worst minute. `quality` passes again, and `slices` still fails. Forecasts changed afterwards, in rare cases. |

`lab/upgrade` took three servers from 0.3.0 forward, back and forward again, and finalized, under 72,129 queries. No query failed in any run, and no promise was broken. Each missed the `abstaining` gate, and the last one also `calibration`, by 0.0003.

| Commit | Cores | Incomplete answers | No-wait p99, ms |
|---|---|--:|--:|
| d21e7505 | Shared | 0 | 27 |
| 7e8d02ba | Shared, at a load of 50 to 110 | **597** | 1,950 |
| 7e8d02ba | Eight of its own, 75% idle | 0 | 4.8 |

The 597 came in three bursts, each while a server was down or had just started. The last run was made to test whether a lack of CPU explains them. It fits that, and does not prove it.

## The promises

The last check ran `lab/promises` unchanged on d21e7505. [The results](../docs/results/promises.md) have its figures.

| Servers | Load | Plan |
|--:|--:|---|
| 3, with `--founder` | 1 | `calm:35,each,outage,export,recovery,old-cluster,restore` |
| 5 | 0.7 | `two:15,leases:40,each-rough,power-cut,freeze,slow-watch,mix:40,minority:300,return` |
| 6 | 0.6 | `storm:5,lone:15,local-loss,rough:30,shard-loss,peak:10` |
| 3, seed 230401 | 0.5 | `calm:3600`. The shortest span of 31 contacts was 3,640 s. Its searches and watches were not judged. |

| Flagged | Rows | Traced to |
|---|--:|---|
| P61 | 1 | [A bug](bugs/readded-gateway-spends-all-budgets.md) |
| P36 | 11 | A cancel that was repeated because its sensor was written at that moment, which is a stated limit |
| P27, P28 | 26 | Starved cores just after a kill of all servers. They are within the tolerance. |
| P43 | 23 | The checker excuses a stalled server's 503 after `stutter`, and not after `freeze`. |
| P108 | 3 | The checker does not know `not-waited` as the reason while a push is being saved. |
| P49, P91 | 2 | The checker's own writer overtook the import, and it compared no reads with no reads. |

Those four mistakes of the checker are not mended. No run exercised P41, P53, P59, P65 to P68, P72, P78, P116 to P118, P121, P127 to P135, P138, P143, P145, P146, P149, P151 or P154 to P156. The plans of runs 42 to 46 were not repeated on six cores.

## Tests that failed in a whole run

A change that only added messages shifted the simulation's random draws, and two tests failed.

- **`SteadyMovesTest`** showed [a real weakness](bugs/count-incomplete-beside-moves.md). The product changed, and the test did not.
- **`UnequalServersTest`** was wrong. It allowed a partition one late move, and forbade any change of a shard's leader. Here the move took the partition from its leader, which then rightly got another lead.
  It now allows one such change, only to that server, and bounds the moves at one. A second reader judged it looser in the first point, and stricter in the second.

## Other changed tests

| Test | Change | A second reader's verdict |
|---|---|---|
| `HeldTailTest` (two cases), `LimitsTest` (one) | They failed once answers were padded, and now read past the padding first. | As strict |
| `QueuedPushOfRevokedKeyTest` | It awaits the revocation later. | As strict |
| `SharedReplyTest`, `EveryFieldTest` | One more line or field | As strict |
| `StationReadingsTest` | Its checks of older copies see reopenings again. | Stricter |
| `WipedDuringCreationTest` | The case that had been given a forced recovery is back without it, as an expected failure. | It covered less, so the case with the recovery stands beside it. |
| The burn's operator | It creates a cluster if a disaster left no member, and gives seeds to a server that nobody can find. | More lenient. The second step is a new limit in the manual. |
| `RestatedReadingsTest` | Its values are all reopenings. | It covers plain values less. |
| `PushOnItsWayTest` | The text of a refusal | None |
| `StaleShardTest`, `SealedParentTest`, `RestAfterAnAnswerTest`, `UnseenArmOfADeviceTest`, `FormerGatewayTest`, `GatewayAsWitnessTest`, `RetractionTest`, `RestatementOrdersTest`, `WipedDuringCreationTest` | New cases whose set-up or expected value changed after their first run | None |

## Leads that nobody has run

- A step forward of the clock may lose a moved sensor's first push. `Misdating.catchUp` uses totals, so a shard that once stepped back may undate arrivals after a later step forward.
- Devices that share a slow gateway's clock may no longer verify.
- A backup loses the `as_of` of a sensor whose only line is a reopening. An unchecked sensor whose "out of service" is disputed shows a probability of 0.
- After a flood over two towns 60 km apart has ended, a new one in either is sure in the other.
- A sound history with a `signal` column such as `-87dBm`, or one that alternates, is refused until it is given `--ignore-column`.
- `X-Cache: MISS REVALIDATED` and `X-Cache-Status-Inner: HIT` verify. So do CoAP's other 2.xx codes if they have a payload.
- After a void recovery from a stale server, with the real servers down meanwhile, neither side answered 12 s after they returned. Nothing was discarded, and `status` named both histories.
- A request to split that times out on slow disks may be carried out more than once.
- A lone survivor that was killed just after its recovery, and restarted on 0.3.0, made no second copies in 60 s.
