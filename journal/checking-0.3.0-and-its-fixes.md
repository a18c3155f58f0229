# Checking 0.3.0, and its first fixes

Each check was made by a model that had written none of the code, on real processes. Their scripts are in [lab/bugs](../lab/bugs/README.md), and each find has a file in [bugs/](bugs).
The machine had 32 cores and a load of 30 to 350, so none of this clears a bound on time.

## Three checks of 0.3.0

| Part | Finds | What held |
|---|--:|---|
| The core, with a record of requests | 3 | No acknowledged write was lost and no `seq` fell, in three runs of the promise check (seeds 771301, 771502 and 771503; 20%, 16% and 30% idle on ten cores of their own) and 456,000 requests under a second checker. P50 and P52 broke at 2% to 3% idle. P36 broke twice in 887, both within its stated limit. P104 got a 503 for a 401 once. |
| The operator's tools | 10 | 29 backups, 15 exports and 13 restores under faults; hostile text through every format; revoked certificates |
| Clients and connectors | 14 | Both clients over HTTPS under faults; the bridge through 40 faults; HTTP/2 resets; a paused broker; 140,000 waiting messages under MQTT 3.1.1, which once stalled but lost nothing |

A watch that shows an older reading than a search did not recur in 296,981 rows. Its burn seed, 29880157, was not run again.

## Seven checks of the fixes

| Part | Finds | Of those, made by a fix |
|---|--:|--:|
| Histories and the log | 3 | 1 |
| Order of readings, and budgets | 7 | 4 |
| Restores | 5 | 3 |
| Limits, `top`, clients and proxies | 5 | 1 |
| Bad disks | 2 | 1, and one made worse |
| Forecasts | 4 | 2 |
| Connectors | 7 | 7 |

**Over half of these finds were new with the fixes,** though each fix had passed its own script and tests. Most had one shape: a fix made the product refuse or doubt something, and an innocent case fell under the new rule.
The corrections of those finds have had no independent check yet.

Three results are not settled.

- **`lab/upgrade` from 0.3.0 failed once.** The rolls and the finalizing were whole. From about 140 s later, 542 of 72,129 queries failed and 1,270 were incomplete, while the machine's load rose past 250.
  An earlier run passed. Two more, made to find the cause, passed too, but ended before that point.
  On the corrected code, at a load of about 30, all 72,129 were whole, through nearly five minutes after finalizing. The cause of the failure is not proven.
- **A promise check on five servers** (seed 738219) broke P27 and P50 at 0% idle, with writes of 40 s and healing in 160 s.
- **A real hour with armed and shared devices** had no 31st contact: 30 at a shared device, and at most 23 at twelve docks. But every arm was cancelled within its first seven minutes, so it says little about arms.

## Tests that changed

The same checks read the tests that the fixes had changed. They saw no numeric limit or seed loosened. These are weaker, or were questioned:

| Tests | What changed | Why it stays |
|---|---|---|
| `ControlSeatsTest`, `CreateLeftOnTest`, `NewAddressTest` | An operator's command after a power cut beside a dead server | [Safety needs it](waiting-for-holders.md). The old behaviour is an expected failure. |
| `OutdatedSeedsTest`, `EarlierClusterTest`, `NewClusterTest`, `RecoveryTest`, `RandomRecoveriesTest`, the burn | An empty server is given a live seed | [It joins nobody unasked](naming-histories.md). |
| `BackupCoverageTest`, and the script `removed_sensor_stays_missing` | The metadata survives the loss | [Forced metadata vouches for no backup](missing-sensors.md). |
| The burn's operator | It abandons an unnamed loss | Needed, but it does not check that the metadata was forced. That is still to be mended. |
| `PushesTest` | A push 6 s before a report is no longer surely earlier | A radio may take 10 s. |
| `BruteForceTest` | It trusts the answer's own `budget` reasons | It is stricter on order. |
| `RevocationTest` | A 503 at the head passes its stall case | Still to be mended. |
| `BadDiskTest` | Its 503 rests on a stub of `hasOnlyBadDisk`, since a lone server stays ready | `StoppedDiskTest` has the real rule. A test on several real nodes is still to be added. |
| `PlantedBugTest` | Two bugs are planted in a busier drill | [It only adds detection](bugs/cut-off-drill-passed-by-luck.md). |
| `StormCalibrationTest`, `RisingRiversTest` | The same limits on twelve seeds, where one had begun to pass by luck | It is stricter, and the bugs are still there. |
| The script `two_clusters_exceed_budget` | It no longer raises when there is no contact | It should also require that a read arrives. |
| The script `push_blinds_whole_car_park` | It waits 2 s after its set-up, after it had failed without | It still fails on 0.3.0. That its own pushes caused the failure is a guess. |

`FailoverTest.whenEveryServerIsStuckMostQueriesAreSentOnlyOnce` failed once at a load of over 200, with `OVER_QUOTA`. It uses real time, and by the code a search that has queued for 3 s is refused so. It should move to the virtual clock.

## Leads that nobody has run

- A server that was away during `upgrade finalize`, and is then recovered, writes no fork. Gateways keep the generation only in memory. A recovery's lone survivor that is paused for 30 s probably waits.
- After a recovery from a minority, a gateway that only pushed is not paused when it is given an address.
- A restore gives a sensor that is already registered none of the backup's liabilities, and uploads a kind's model though its unit differs. A backup lacks `unplaced_boot` and the places of small moves.
- A `ca.pem` that is cut off after its certificate parses, and would undo every revocation. A key named `(operator)` gets the operator's room.
- An armed CoAP device's last report, without the Observe option, lost its value once. A 200 with `Content-Range`, or with more bytes than its length, verified the cut value once.
- A flood over 20,000 gauges around the world took about 3.5 times the CPU of 0.3.0.
- Once, after a power cut in a drain beside a slow disk, no group had a leader for 90 s. About six slow replies of devices in 1,200 stories were never taken.
- Several bad command lines still exit with 1.
