# The promise check

An independent check, by a model that wrote none of the product, holds real processes to a saved list of 78 promises (P1 to P78), taken from the five guarantees and the other
documents of aa481e6. Servers with default settings, the field and the Java client each run in a process of their own, on one machine. Python clients
record all that they send and get back while servers are killed, paused, cut off, wiped and lost.
The list, the driver and the checker are in [lab/promises](../lab/promises/README.md).

## The runs

Every run is here. Each had six cores of a 32-core machine, which did other work at a load average of up to 181. Those with `--load` had two, and run 25 had four. "Idle" is the mean share of a run's cores.
The default plan is `each,leases:90,mix:200,recovery,mix:60,shard-loss,mix:200,restore,mix:290`.

| Run | Commit | Seed | Servers | Plan | Minutes | Idle | Faults | Writes | Contacts | Broken |
|--:|---|--:|--:|---|--:|--:|--:|--:|--:|---|
| 0 | aa481e6 | 2701 | 5 | Default | 41 | 30 to 50% | | | | 21 promises, below |
| 1 | e77f0185 | 6101 | 5 | Default | 30 | 35% | 340 | 33,272 | 44,210 | P27 (1), P54 (1). P36 (872) before its check was replaced. |
| 2 | e77f0185 | 6102 | 3 | `calm:1700,each,calm:1700` | 66 | **5%** | 24 | 54,822 | 144,697 | P29 (4), P36 (4; 4,360 before), P52 (2,123) |
| 3 | 402abf57 | 6103 | 5 | `recovery,shard-loss,recovery,mix:60,restore,recovery,shard-loss,recovery,mix:60` | 12 | 40% | 53 | 12,939 | 9,306 | None |
| 4 | 11c2773e | 6104 | 3 | `mix:330,leases:60,recovery,mix:120,restore,mix:200` | 17 | 43% | 272 | 21,894 | 21,712 | P28 (35), P29 (4) |
| 5 | 4acad6b5 | 6105 | 5 | `each,mix:240,recovery,shard-loss,mix:200,restore,mix:60` | 24 | 30% | 212 | 26,325 | 43,920 | P29 (1), P54 (1), P77 (4). P22 (4) before its check was mended. |
| 6 | f18f35e2 | 6106 | 5 | `leases:90,mix:290,recovery,mix:60,shard-loss,mix:200,restore,mix:150` | 20 | 39% | 281 | 22,036 | 32,515 | P27 (1) |
| 7 | 7e9d5e8e | 6107 | 5 | `leases:30,mix:90,recovery,restore` | 7 | 30% | 56 | 7,456 | 13,902 | None |
| 8 | c081d1c4 | 6201 | 5 | Default | 34 | 29% | 357 | 37,162 | 51,097 | P27 (1), P55 (1). P36 (1,390) once its listed check was back. |
| 9 | c081d1c4 | 6202 | 3 | `each,each-rough,export,leases:45,rough:150,return,mix:60,restore,rough:100`; **gave up in the first `rough`** | 17 | 46% | 107 | 18,674 | 32,639 | P29 (5), P36 (765), P50 (2), P51 (118), P54 (1) |
| 10 | 2d5ba659 | 6204 | 5 | `lone:200,each-rough,return,outage,rough:200,shard-loss,rough:100,restore,rough:100` | 23 | 30% | 159 | 23,968 | 28,080 | P29 (1), P32 (1), P36 (656), P50 (1) |
| 11 | 2d5ba659 | 6205 | 3 | `lone:420,return,rough:150,restore,rough:100,return,mix:60` | 22 | 50% | 169 | 24,594 | 23,284 | P36 (483) |
| 12 | 5abec358 | 6203 | 5 | `each-rough,leases:45,mix:200,recovery,mix:60,shard-loss,rough:150,restore,mix:100` | 22 | 21% | 224 | 22,958 | 25,860 | P29 (23), P36 (485) |
| 13 | ac5bd176 | 6206 | 3 | `mix:30,recovery` | 4 | 45% | 23 | 4,825 | 8,259 | P36 (5) |
| 14 | 902762ad | 6301 | 5 | Default | 31 | 29% | 346 | 34,450 | 45,972 | P29 (1), P36 (1,235), P52 (2), P77 (1) |
| 15 | 902762ad | 6302 | 3 | `calm:900,storm:1500,storm:1850`, `--load 0.2` | 73 | 69% | 3 | 13,139 | 146,298 | P36 (2,931 as listed; 18 of the narrower checks), P52 (20) |
| 16 | f6870dc7 | 6303 | 3 | `lone:400,each-rough,export,calm:300,rough:200,calm:300,each,leases:45,lone:400,mix:150,calm:300,lone:400,rough:100,calm:150,lone:200,return` | 64 | 56% | 320 | 64,098 | 119,833 | **P4 and P43 (1)**, P29 (8), P36 (3,781 as listed; 3 of the narrower checks) |
| 17 | ed382a92 | 6304 | 3 | `each-rough,recovery,rough:100,restore,leases:60,return`, `--load 0.25` | 14 | 20% | 76 | 4,223 | 11,456 | P36 (18) |
| 18 | 00dce6fa | 6305 | 5 | `each-rough,leases:45,mix:170,recovery,lone:90,shard-loss,rough:130,restore,mix:100` | 20 | 29% | 198 | 20,302 | 31,486 | P36 (447) |
| 19 | 8676681f, with the fix for run 16 | 6306 | 3 | `each-rough,rough:200`, `--load 0.3` | 8 | **7%** | 66 | 2,363 | 14,420 | P36 (85) |
| 20 | a08ae3a4 | 6307 | 5 | `shard-loss,restore,recovery` | 5 | 23% | 8 | 3,575 | 9,204 | P36 (1) |
| 21, started by the author of some fixes | dc7a26bf | 6308 | 5 | `each-rough,mix:120,recovery,shard-loss,restore,mix:60` | 12 | 25% | 89 | 11,731 | 22,131 | P36 (313) |
| 22 | 0816ab54 | 6401 | 5 | Default | 33 | 22% | 303 | 36,065 | 50,155 | **P8 (1)**, P36 (1,069), P54 (1) |
| 23, started by the author of some fixes | 721742de | 6404 | 5 | `mix:150,recovery,shard-loss,restore,lone:90,mix:60` | 13 | 20% | 91 | 12,290 | 18,802 | P36 (65), **P69 (1)** |
| 24 | 2c43b72d | 6402 | 5 | Default | 35 | 23% | 310 | 37,353 | 42,958 | P29 (1), P36 (927), P54 (1) |
| 25 | 2c43b72d | 6403 | 3 | Default; **gave up in the second `mix:200`** | 24 | 26% | 185 | 26,777 | 38,242 | P36 (1,185), **P50 (2)**, P54 (1) |
| 26 | 8d93ad75 | 6405 | 5 | Default | 33 | 24% | 309 | 36,030 | 47,444 | P36 (1,173), **P55 (2)**, P77 (9) |
| 27 | 8d93ad75 | 6406 | 3 | Default | 30 | 21% | 319 | 33,449 | 37,363 | P36 (814), P52 (146) |
| 28, [to trace P36](bugs/cancel-through-former-gateway.md) | a22198db | 6302 | 3 | `calm:600,storm:1200,storm:1200`, `--load 0.2`, on four cores | 51 | | 2 | | | P36 (1,962 as listed; 7 of the narrower checks) |
| 29, started by the author of some fixes, as were the next two | 351d1a85 | 8101 | 3 | `each,leases:60,mix:150,recovery,mix:60,restore,mix:100` | 17 | | 178 | | | P36 (597 as listed), P43 (64) |
| 30 | 51cc9af7 | 8102 | 5 | `each,leases:45,mix:200,recovery,mix:120` | 22 | | 130 | 21,329 | 33,152 | P36 (729 as listed), P43 (156), P52 (62), P75 (1) |
| 31 | 4d14ec24 | 8103 | 5 | `each,leases:45,mix:150,recovery,mix:60,restore`, `--races`, on eight cores | 23 | | 115 | 19,911 | 44,616 | P18 (1), P36 (1) |
| 32 | aebadf3b | 8201 | 3 | The same, on six cores | 17 | | 136 | 17,919 | 30,265 | None |
| 33 | 562e8355 | 8202 | 5 | The same, on six cores | 21 | | 132 | 19,846 | 40,959 | P52 (17) |
| [34](#run-34) | b0854870 | 8203 | 6 | `shard-loss,recovery,mix:90`, `--races`, on eight cores; **stopped in `shard-loss`** | 12 | **4%** | | | | **Not judged.** The driver's log shows P50 (1) and P61 (1). |
| 35 | | 8204 | 3 | `mix:90,recovery` | | | 22 | 6,859 | 12,407 | P52 (6) |
| [36](#runs-36-on) | 1cfc5a80 | 8301 | 3 | As run 32. Builds and a second cluster shared its cores. | 23 | **About 12%** | 106 | 24,113 | 36,523 | P27 (3), P43 (1), P52 (531), P54 (1). **A log showed a race that could give wrong answers.** |
| 37 | 8ec74a1b, with the fix for run 36 | 8302 | 6 | `local-loss,minority:330` | 16 | **10%** | 7 | 12,310 | 10,225 | P27 (38), P50 (1), P52 (1,287), P61 (1), P75 (178) |
| 38 | afd3c366 | 8303 | 5 | `leases:30,mix:120,old-cluster`, `--heap 1g`, so with warm-up | 11 | 10% | 33 | 9,493 | 14,084 | P27 (4), P75 (124) |
| 39 | afd3c366 | 8305 | 3 | `minority:5`, `--load 0.15`, on the cores of run 38 | 8 | | 2 | 1,160 | 7,683 | None |
| 40 | 99db18c0 | 8304 | 3 | `leases:20,mix:90,recovery,restore` | 8 | 32% | 53 | 7,557 | 11,862 | None |
| 41 | b96dd6c7 | 8306 | 5 | `each,mix:60`, `--races`, on six cores shared with the suite | 15 | | 41 | 12,440 | 34,776 | P52 (333), P57 (1), P87 (2) |

Run 41 was started and judged by an author of the code. One server took 16.4 s to stop, during other faults (P57); that is not traced. Two servers answered a key that had just been ended with a 503, because they had yet to save the change, where the check demands a 401 (P87).
Neither served it. We changed no check.

**Run 16 saw an acknowledged removal undone, by a bug that is [now fixed](bugs/unstamped-no-change-write.md).** No other run since run 0 has lost an acknowledged write or broken one of P1 to P5.
Every other run had the same requests and did not show it, so a clean run proves little about a rare race.
**Run 22 listed sensors twice during a forced recovery,** in an answer that said it was incomplete. Guarantee 2 says "exactly once".
**Runs 29 and 30** were the first with tickets and the replaced token, and run 30 with five voters. P43's cases were 401s: a recovery of the map now ends the old token before its command ends, and only then does the driver pass on the new one. All 64 of
run 29 lay inside that command. The check now allows exactly that, and no longer counts a former gateway's cancel, which the guarantee states ([the review](changed-tests.md)).
Runs 32 and 33 were the first with tiles, reads without a leader and control seats. In run 33, one server was slow after all five were killed together, and answered keys with a 503. Soon after another restart it did so to 21 searches,
which is within P28's 0.1%. Five cold JVMs shared six cores, so lack of CPU is likely, but it was not traced.

In run 30, five servers that were killed together took 17 s to listen and 16 s more to be whole, where P52 allows 10. Five cold JVMs shared six cores, and `status` took up to 3 s, so lack of CPU is likely but not shown.
Five voters make it dearer, since each server now opens all 32 groups. P75's one case, a search of 7.2 s, fell in another such restart and was not traced.
**Run 31** had the second round of the survey, and 630 held writes, all refused. One row of 3.5 million was rejected with a printed probability of 0.1. Printing adds 0.0003 of a ten-thousandth before it rounds down, so the last few floats under a
threshold would print as the threshold; 0.2.0 has the same line. It is not fixed. P36's one case is a second cancel 260 s after the first, like those [already traced](bugs/cancel-through-former-gateway.md), but was not traced itself.
P52 had no cases. One spell of mixed faults took 75 s to heal, of the 90 allowed, which was not traced either.
**Run 25 never healed,** so it had no restore and no last reading of the whole registry. It was not run again.

Run 13 is a short one on the fixes that came after run 12, to arms, recovery, clocks and import among others. It is too short to clear them.
So are runs 19 and 20, on the two sets of fixes that came after run 18. No run had both.

Runs 8 to 13 are by a second independent check, 14 to 21 by a third, 22 by a fourth, and later ones by a fifth. From run 9 on all but run 15 have `--races`. Runs 1 to 7 were judged with [a weaker P36](#reviews-of-changed-tests), so their "None" does not cover it.

Two more were started. A trial of the new stages (c081d1c4, seed 1, three servers, `each-rough,export,rough:100,return`) shared crowded cores, and broke P29 (78), P36 (218) and P43 (8).
One of seed 6203 on 7adc9066 was stopped after 9 s, before any fault, to wait for more fixes.

Run 2 is the first to test the hourly budget (P3). It had 13,274 cases: 801 sensors reached exactly 30 contacts in an hour, and none 31.
It shared its cores with other work, so its time bounds say little.
Run 15 repeats it after the changes to arms and ledgers, with two storms and 2,047 sensors that reported. It had 13,696 cases: 685 sensors reached exactly 30, and none 31. The most for one that reported was 28.
Run 16 tests it across failovers, in 4,297 cases. Faults slow the ledgers, so no sensor had over 28.

`lease-place-check.py`, a separate script that looks for a read under a lease that overlooks a reading, ran for 60 s on 4acad6b5: in 382,966 looks and 809 readings, no number went back.

Run 0 is of the release. Its record is lost, so only its verdict is known, and it was not traced again. It broke P2 (128), P4 (403), P9 (9), P10 (2), P11 (45),
P13 (23), P15 (37), P17 (4), P20 (1,962), P24 (1), P27 (3), P40 (2), P43 (154), P44 (7), P46 (292), P52 (21), P54 (1), P61 (1), P63 (24), P64 (1) and P69 (2).
P17 was new: `top` was [short of rows](bugs/top-comes-back-short.md) in a complete answer.

| Run | Not exercised, besides P31, P41, P49, P65 to P68 and P72 |
|--:|---|
| 0 | P3 |
| 1 | P3, P52 |
| 2 | P38, P53, P59, P61 to P64, P78 |
| 3 | P3, P26, P34, P38, P52 to P54, P57 to P60, P78 |
| 4 | P3, P26, P34, P38, P52 to P54, P58 to P60, P62, P78 |
| 5 | P3 |
| 6 | P3, P26, P38, P52 to P54, P58 to P60, P78 |
| 7 | P3, P26, P34, P38, P39, P52 to P54, P58 to P60, P62, P78 |
| 8 | P3 |
| 9 | P3, P38, P52, P53, P59, P61 to P64, P71, P78. It did exercise P49. |
| 10 | P3, P26, P38, P52 to P54, P58 to P60, P78 |
| 11 | P3, P26, P38, P52 to P54, P58 to P60, P62, P78 |
| 12 | P3, P34, P38, P52 to P54, P58, P59, P78 |
| 13 | P3, P26, P29, P32, P34, P37 to P39, P52 to P54, P57 to P60, P62 to P64, P78 |
| 14 | P3 |
| 15 | P26, P29, P38, P53, P54, P57 to P64, P78 |
| 16 | P38, P52, P53, P59, P62 to P64, P78. It did exercise P49. |
| 17 | P3, P26, P34, P38, P52 to P54, P58 to P60, P62, P78 |
| 18 | P3, P26, P38, P52 to P54, P58 to P60, P78 |
| 19 | P3, P26, P34, P38, P39, P52 to P54, P58 to P64, P78 |
| 20 | P3, P26, P34, P37 to P39, P52 to P54, P57 to P60, P78 |
| 21 | P3, P26, P34, P38, P39, P52 to P54, P58 to P60, P78 |
| 22 | P3, P34 |
| 23 | P3, P26, P34, P38, P52 to P54, P58 to P60, P78 |
| 24 | P3, P34 |
| 25 | P3, P52, P53, P59, P62, P64, P71, P78 |
| 26 | P3 |
| 27 | P3, P34, P53, P59, P62, P78 |

P52 has cases only if a cluster is not yet healthy 10 s after all its servers listen again.

## What each violation was

| Run | Promise | Seen | Traced to |
|--:|---|---|---|
| 1, 5, 9, 22, 24, 25 | P54 | A server was killed within seconds of another's death. Some groups had no leader until the first returned. | The known issue: see [the restart gate](restart-gate.md). |
| 1 | P27 | A search with `wait_ms=1000` on a server that was cut off took 11.4 s. Many others there ended 8.4 s past their wait. | **[A bug](bugs/search-waits-at-each-look.md), fixed for silent shards before run 5.** The relay and each look at the shards had a time limit of their own, and those added up. |
| 1, 4 | P28 | Outside faults, 28 of 39,353 pages got a 503, which is within the check's 0.1%; then 35 of 16,224, which is not. | **[A bug](bugs/foreign-cursor.md), fixed before run 6.** A cursor from a recovered cluster had a higher epoch than the new cluster that was restored from it. Every server took itself to be lagging, for good. It should get a 410. |
| 1, 2, 8 on | P36 | 872 and 4,356 reads went through a gateway that the sensor had left; later, 2 to 3% of all reads. | **Open, and deliberate.** A former gateway [cancels its arm](bugs/old-gateway-arm-budget.md), and a cancel is a read. From run 8 on none was shown, none was a fourth try, and none followed one that was answered outside faults. |
| 2 | P36 | One dead sensor was read four times through former gateways at which it never had `reports`. | **Open, and deliberate.** After an arm is abandoned, the present gateway is presumed to hold one. So a silent sensor that moves again pays [more cancels](bugs/old-gateway-arm-budget.md). No budget was broken. The check still counts it. |
| 2, 4, 5 | P29 | Nine pages of 20,961 were incomplete, 5 to 6.7 s after a cut or a kill. Each run's fell within 0.3 s. | **Open, not traced.** In runs 2 and 5 that was the moment at which groups dropped the silent server; in run 5 two replicas had also just moved, and the cores were 39% idle. In runs 2 and 4 they were under 7% idle. A simulation of 25,200 searches across such a drop did not repeat it. |
| 2 | P28, P26 | One page of 343,684 was incomplete, which is within the 0.1%. | Not traced. The cores were 9% idle. |
| 2 | P52 | After the last kill of all, answers were incomplete for 79 s. | Most likely a lack of CPU: no core was idle, and the servers needed 22 to 26 s only to listen. No other run broke it. |
| 5 | P77 | Four sensors were read again after 4.9 s. | Most likely a lack of CPU, just after the start, with the cores 0 to 16% idle. All four first reads left one gateway in the same millisecond, and a reading's age counts from before its probe was sent. |
| 5 | P22 | Four restored readings were not found in the contact log. | A fault of the check: they were there, as repeats of lost reports. |
| 6 | P27 | One city-wide count of 86,051 pages, with `wait_ms=0`, took 11.9 s and was rightly incomplete. Its server was losing 30% of its packets, and was then cut off for 3 s. | **[A bug](bugs/slow-shards-add-up.md), fixed before run 10.** The fix above spared holders that are slow and answer pings. The cores were also busy, down to 0% idle. Five pages ended over 6 s past their wait; in run 1 it was over 40. |
| 8 | P27 | A relayed listing of a whole kind took 10.8 s, and was complete. All five servers had just been started, and no core was idle. | Probably the same bug. No later run broke P27. |
| 8 | P55 | `status` got a 503 from a server that had been cut off since it started on an old folder. | That folder had been copied just after a wipe, before its server joined. With no map a server cannot check the token. The check excuses that after a wipe, did not know that this was one, and is unchanged. |
| 8, 10 | P28 | One page in each was not whole, which is within the 0.1%: one incomplete, one a reset connection. | Not traced. Each came within 2 s of the cluster's turning healthy. |
| 9 | P50, P51 | The file `.cluster` was cut short. Its server then took the folder for another cluster's, and exited at each of 118 starts. | **[A bug](bugs/damaged-cluster-mark.md), fixed.** The file had no checksum. On 2d5ba659 a flipped bit did the same; on 5abec358 the server starts and the cluster heals after either. |
| 9, 10, 12 | P29 | Fourteen pages were incomplete. Thirteen came while another server was paused again and again for 0.1 to 0.9 s, with the cores half idle; one as a server started on an old folder, with none idle. | **Open.** Probably a leader that stalls for longer than a replica's 200 ms of patience, and too briefly to be replaced. The case of runs 2, 4 and 5 did not come back in 37 lone pauses and cuts of 9 s, in runs 10 and 11. |
| Trial, 12 | P29 | With one server held to 100 kB a second, the others gave 71 pages that were not whole, and 15 in run 12. With 5% of its packets answered by a reset, they gave 7 in the trial. | **Open, not traced.** In run 12 the cores were half idle, so it is no lack of CPU. Probably a leader that is slow and not silent keeps its groups. Runs 9 and 10 had both faults alone, and passed. |
| Trial | P43 | Eight writes got a 503 within a second of their server's last pause. | A fault of the new stage, which called the cluster calm at once. The manual says that a server refuses writes then. That fault then lasted a second longer, until [a review](#reviews-of-changed-tests). |
| 10 | P32 | An armed dock was moved, and its budget lowered to 1. It reported, and was read 88 s later. | **[A bug](bugs/moved-arm-report-unpaid.md), fixed before run 13.** It needed no fault. A report went to the shard in which its sensor was armed, so after a move to another, no ledger paid for it. In a directed run, 9 of 11 docks that had moved far were read after their report, and none of 27 that had not. On 9600921f it was none of 8, and none of 23. |
| 10 | P50 | All five were down for 38 s, and one of the map's came back empty. No group had a leader until `servers recover`, which took 15 s and lost nothing. | **[Open](bugs/power-cut-needs-operator.md).** It is the cost of [a fix for lost writes](waiting-after-a-power-cut.md), and the stage was written to show it. |
| 14 | P29 | One page was incomplete 6.1 s after a cut, with the cores half idle. | **[A bug](bugs/handover-beside-silent-member.md), fixed before run 18.** Its shard's lead was passed between the two live servers before the silent one had been dropped. The new leader waits 350 ms for any lease of that one, and a search waits 200 ms. In 33 directed pauses the only incomplete pages, six, came in the one in which a lead passed so early. The time fits runs 2, 4 and 5. |
| 14, 15 | P52 | After a kill of all, 2 and 20 pages were not whole over 10 s after every server listened. | A lack of CPU: no core was idle, and run 15 had two for three servers. Started again on copies of its folders, with no load, they were whole 1.1 s after listening on six cores and 10.9 s on two (one try each). In run 14 one page came as the last shard got its leader. The other was a reset connection: a match on that page ran out 5 ms before the reset. A server leaves 20 ms between its last check and the write, and resets if it is held up for longer. |
| 14 | P77 | One sensor was read again after 4.96 s. | A lack of CPU, just after the start. The first probe reached the sensor 1.6 s after its charge, from which a reading's age counts. The second charge came 6.5 s after the first, when that reading had verified nothing for 1.5 s. A sensor rests for 5.5 s, so any probe that is over 0.5 s late can break this check. |
| 15 | P36 | Five of 2,912 cancels through a former gateway followed one that was answered. | **Open, and harmless to budgets.** In the four that were traced, the sensor was moved within a second of the first cancel, so its confirmation was probably lost. |
| 15 | P36 | Five silent sensors were read 13 times through former gateways at which they never had `reports`. | As in run 2. |
| 15 | P28 | One page of 134,973 was incomplete, which is within the 0.1%. | It came within a second of the cluster's turning healthy, with no core idle. |
| 16 | P4, P43 | A server had just woken from a short pause. It acknowledged a removal that changed nothing, and an abandoned registration that had come 10 ms before was then saved. | **[A bug](bugs/unstamped-no-change-write.md), fixed after run 18.** The removal left no stamp. A directed run undid 31 of 534 after a pause of 0.85 s, and none of 438 without one. With the fix it was none of 409. |
| 16 | P29 | Three pages were incomplete while another server was paused again and again. | As in runs 9, 10 and 12. Runs 17 to 19 came after [a fix for slow servers](bugs/slow-server-spoils-answers.md), had that fault alone once each, and passed. |
| 16 | P29 | Three later pages of city-wide listings got a 503, 7 s into another server's cut. | **[A bug](bugs/listing-from-cut-off-server.md), fixed before run 24 but for the largest listings.** Each listing had begun on the server that was cut off, so only that one knew its cursor. All three went on when it returned. |
| 16 | P29 | Two pages of 1,162 were incomplete, 2 s after a server began to lose 10% of its packets. | **[Open](bugs/first-lost-packet.md).** The run was not traced, but a simulation shows the same. The cores were over half idle. |
| 16 | P36 | Three of 3,771 cancels followed one that was answered. | Not traced; probably as in run 15. |
| 22 | P8 | Of 148,358 searches, one city-wide listing had 12 sensors twice, and counted them twice. Every page said that it was incomplete. It began during `servers recover`, after the stuck shards had gone on and before they were reconciled. | **[A bug](bugs/twice-during-recovery.md), fixed before run 23.** A shard that goes on from a lagging replica still holds sensors that have since moved to another; ten of the twelve were in one bulk move just before the loss. Both shards answer as current and name no mover, so `Census` looks for no repeats. That is read from the record and the code. |
| 23 | P69 | With no fault, a follower of the map refused a new key 1.14 s after its acknowledgement. Other work shared the cores for part of the run, and they were then 1 to 3% idle. | **[A bug](bugs/stalled-follower-keeps-keys.md), open,** which a lack of CPU probably set off. That server answered searches whole meanwhile. Nothing bounds how far its keys lag, and in a simulation one stalled loop keeps a revoked key for 3.5 s. |
| 24 | P29 | One page of 15,060 was incomplete, 32 s after another server's death. The cores were half idle. | **[Open](bugs/change-spoils-waiting-search.md).** That server had been marked as down 4 s before, and a change to a gateway was sent in the last 0.1 s of the search's wait. That is read from the record, and was not repeated. |
| 25 | P50 | A split began as two servers were killed, and one of them then came back on an old folder. Its new group never had a leader, and `status` said "it finishes by itself" for over three minutes, until the driver gave up. That counts twice. In the last 150 s all 14,798 pages were whole. | **[A bug](bugs/half-founded-group.md), fixed before run 26.** On copies of the folders, two of the empty group's three replicas were marked as incomplete, so its gates took a majority to be lost. A restart of all three did not end that. A stop of one did, within 11 s. |
| 25 | None | A deleted kind's empty shard was deleted on each server every 10 s, and came back each time: for the last two minutes, and after a restart. Another did so for 30 s. | **Open, with no test.** Only lines in the log were seen to come of it. By reading, each server deletes at its own moment, and the other two then install the replica again. |
| 25 | P27 | One count of 27,083 took 1.13 s with no wait, which is within the 0.1%. | A lack of CPU: no core was idle. |
| 26 | P55 | Two servers called the cluster healthy about 3 s after another had been cut off from them. | Very likely [the driver's dating of a cut](#p55-the-end-of-a-cut). |
| 26 | P77 | Nine sensors were read again after 4.9 s, just after the start, with no core idle. | Probably as in run 14. The author of some fixes judged this row and its neighbours. |
| 27 | P52 | After a kill of all, 146 pages within 1.5 s were not whole, over 10 s after every server listened. | Probably a lack of CPU, as in runs 14 and 15: no core was idle. |

## Run 34

Run 34 was meant to check [local recovery](local-recovery.md). **It says nothing about lost data or wrong answers.** The machine lost 14 to 50% of its CPU to its host,
and the run was stopped to leave the cores to the test suite. That was just after the restore in `shard-loss`, and before the audit that follows it. The checker was never run on the record.
These findings come from the logs of the driver and the servers.

Its record was judged afterwards. Before the restore, only limits on time were broken: P27 to P29, P50, P61 and P75. From 35 s after the restore began there were also alarms of P4, P10, P11, P13, P15, P19, P20 and P24.
The run had been stopped before the audit that tells the checker what a restore brought back. The three sensors that we looked up were rows of the backup, so those alarms are probably false, but the rest were not traced.
The three sensors that stayed missing were not in the backup.

| Promise | What was seen | Cause |
|---|---|---|
| P50 | With no fault yet, groups lost their leaders, and the cluster took 94 s to become healthy. After one kill it took 83 s. | Probably a lack of CPU: six cold JVMs had no idle core. That was not shown. |
| P61 | After five of six servers were lost and replaced, nine of 29 groups still had one copy when the driver's 120 s ended. The last got its third after 139 s. | Copying went on steadily from the one survivor, with no idle core. But some groups got their fourth and fifth copies, and were moved for balance, while others had only one. **Fixed since:** no growth or move begins while a second or third copy waits its turn (`BalancerTest`). |
| None | One server deleted its replicas of three abandoned groups six to eight times each, at gaps of about 10 s. | It looks like the repeated deletion in run 25. Not traced. |

The recovery succeeded at its first try, and named 1,340 missing sensors. The lost shards had held 1,397, and the report said that there might be more than it could name. The restore left three of the named ones missing.
All three belong to groups that the writers keep removing and registering, so they may be newer than the backup. That was not checked.

The run also showed three gaps in the check itself.

| Gap | What was added |
|---|---|
| `shard-loss` cannot reach a local recovery on six servers. A shard has five copies, so its loss forces the map too. On five servers, the default, the stage is skipped. | `local-loss` sets `replicas=3` first. It finds searches and writes that succeed while the shard is stuck, and requires them to succeed all through the recovery. |
| Once a shard is lost, the history lets any sensor be gone, and P62 looks only between the recovery's end and the restore. So a complete answer that lacked sensors during the recovery would pass. | In `local-loss`, every complete answer from the loss to the restore's end must have the sensors that never change. `shard-loss` should get this check too, once it has been tried. |
| The driver always gave `--old-cluster-stopped` at once, so nothing checked that a new cluster waits for it. | `minority:S` withholds it. No sensor may be read until then, and some must be read within 15 s after it, which shows that spent budgets were not what kept the cluster quiet. |

Neither stage is in the default plan. Run 37 was their first.

## Runs 36 on

From run 37 on, the check covers OGC layers (P93), generations (P94, P95), watches (P97 to P104), and P79 to P85, P87 and P88.
It does not cover P86 and P89, which need the Java client's writes and the reference gateway, or P90 and P91, which are matters of scale and of contacts for the lab to measure.

The new checks had a trial first: seed 1 on 1cfc5a80, three servers, `calm:15,old-cluster,lone:20`, `--load 0.5`, on the cores of run 36. It broke P27 (89), P28 (13), P75 (37), P77 (2) and P103 (1).
The cases that we looked at fell in its first minute, with no idle core. On its record the checker caught 136 planted lies and missed none; 42 had no material.
Before that, the checker was typed and split into packages. On a part of run 36's record, its verdict was the same to the last count before and after.

**The fence between generations held on real processes.** In the trial the old cluster gave 411 answers to searches that demanded readings, and no gateway read a sensor for it.
The Java client gave 434 complete answers and statuses while both clusters ran, none from the old one, though the new one was paused for 15 s of that time.

| Run | Promise | Seen | Traced to |
|--:|---|---|---|
| 36 | None | A server's log said twice that a planner had failed. | **[A race in the bounds of a shape](bugs/shared-shape-bounds.md), which could also drop sensors from a complete answer. Fixed.** No check read the logs; one does now. |
| 36 | P43 | A removal got a 503 outside faults. | It came 14 ms after an abandoned write to the same sensor and server. The manual lets a write without a ticket be refused if it was overtaken. |
| 36 | P54 | A second server restarted 4 s after the first had died. | The known issue |
| 36, 37 | P27 | Writes to a cold server took up to 40 s, while its `/readyz` passed at once. | No core was idle. In run 36, writes sent over 40 s all ended within the same few seconds, so they had stood in one queue. **Open:** nothing seems to limit that wait. The queue was not identified. |
| 37 | P50, P75 | With no fault yet, the cluster took 96 s to become healthy. | Run 36's checker had half of the cores, and each cold server got half a core. |
| 37 | P61 | No sensor was read within 15 s of `--old-cluster-stopped`. | **The check was wrong.** The old cluster may have read until then, so every budget counts as spent. The command said so, and the manual now does too. The check now forbids a read for 260 s, and asks for one in the next 15 s. Run 39 kept both. A second reader found the change as strict: it keeps the 15 s, and adds a check of the budget. |
| 38 | P27, P75 | Writes of 39 s or more, and searches by the Java client that ended over 6 s past their wait | All the examples came before the first fault, while eight cold servers shared six cores. |

Run 37 was the first of `local-loss`. All 282 searches and 135 writes elsewhere succeeded during the recovery, and none of 2,629 complete answers lacked a sensor.
On its record the checker caught 148 lies and missed three, each for a check that the true record breaks. It caught those three on run 39's record.
Run 38 repeated `old-cluster` on five servers, with the same outcome. **No run since 33 has had `each` on five servers,** so P53, P59 and P78 have had no cases since.

### P52: a cold start follows the CPU

We sampled each new server's threads from `/proc/PID/task/*/schedstat`. These servers have 500 MB of heap, so they do not warm up.

| Kill of all in | Servers | Cores that each got | Healthy after | CPU-seconds of each by then | P52 |
|---|--:|--:|--:|--:|---|
| Run 36, at its end | 3 | 1.9 | 14 s | 26 | Kept |
| The trial | 3 | 1.1 | 30 s | 32 | No case |
| Run 36, beside the trial | 3 | Not sampled | 56 s | | Broken |
| Run 37 | 6 | At most 1 | 72 s | | Broken |

About 40% of that CPU goes to the two compilers. At 1.1 cores the state loops waited for a core five times as long as they ran. A late loop is also what makes a server answer "too held up to check keys".
So P52 breaks where cold servers under load have about a core each or less, as five or six servers on six cores do. It has not been measured with five servers and two cores each.

### P55: the end of a cut

We had blamed the time that `nft` takes to make a cut. That was 35 and 96 ms in the trial, and the check allowed 2 s. But ending a cut took 94 and 132 ms, and the check allowed 100 ms.
One of the lengths of a cut in `mix` is 3 s, which is when run 26's two statuses came. So that cut had very likely just ended. A cut now records when it was certainly in force, and the check allows it no 2 s.

## The last runs before 0.3.0

An independent check made these runs, with new seeds, recorded traces, `--races` and `--fleet`. It changed neither the driver nor the checker.
Each run had six cores of a 32-core machine that did other work, some of it on the same cores. The records of the runs between run 41 and these are lost.

| Run | Commit | Seed | Servers | Plan | Minutes | Idle | Load average | Faults | Writes | Contacts | Promises | Cases | Broken |
|--:|---|--:|--:|---|--:|--:|--:|--:|--:|--:|--:|--:|---|
| 42 | b229bcd2 | 9501 | 3 | `each,calm:60,leases:30,mix:100,recovery,restore` | 19 | 18% | 28 to 76 | 86 | 19,331 | 38,475 | 92 | 12,709,771 | P52 (8) |
| 43 | b229bcd2 | 9502 | 5 | `calm:60,two:20,each-rough,leases:30,mix:120,recovery,slow-watch,restore,old-cluster` | 28 | 10% | 28 to 74 | 58 | 22,384 | 27,220 | 95 | 15,438,992 | P43 (4), P52 (2), P99 (2), P105 (1) |
| 44 | 120a55c9 | 9503 | 5 | `calm:60,two:20,each,mix:60,recovery`; **stopped after seven of the 20 steps of `each`** | 15 | **1%** | 53 to 159 | 13 | 14,354 | 34,219 | 89 | 9,474,824 | P27 (30), P29 (13), P43 (1), **P50 (2)**, P52 (1,368), P87 (2), P93 (1), P104 (1), P108 (1) |
| 45 | 120a55c9 | 9505 | 5 | `calm:45,leases:20,mix:60` | 8 | **1%** | 102 to 168 | 25 | 5,338 | 15,749 | 82 | 4,427,078 | P52 (311), P104 (1) |
| 46 | 120a55c9 | 9504 | 3 | `calm:150,each,leases:30,mix:100,return,restore` | 27 | **4%** | 70 to 168 | 60 | 23,093 | 44,838 | 95 | 15,518,740 | P47 (27), **P50 (1)**, P52 (180), P54 (1), P56 (48), P108 (1) |
| 47 | 3e5364f0 | 9506 | 3 | `calm:20,leases:15,mix:70` | 4 | **4%** | 70 to 142 | 25 | 2,734 | 11,744 | 79 | 2,537,350 | None |
| 48 | 259c0520 | 9608 | 5 | `calm:60,leases:30,mix:180,recovery,restore` | 12 | Not taken | Not taken | 68 | 10,011 | 18,514 | 88 | 7,580,493 | None |
| 49 | 259c0520 | 9609 | 3 | The same | 11 | Not taken | Not taken | 76 | 11,170 | 17,306 | 87 | 6,954,080 | None |

| Run | Promise | Seen | Traced to |
|--:|---|---|---|
| 42 | P52 | Of 644 pages, eight got a 503 within 0.3 s, 30 s after a kill of all. One server was "too held up to check keys". | [A cold start without enough CPU](#p52-a-cold-start-follows-the-cpu). The cores were 1% idle, at a load average of 60. |
| 43 | P43 | Four writes got a 503 that said that their server had stalled. | They came 0.2 to 0.6 s after its repeated pauses, which the manual allows. The check does not excuse them. |
| 43 | P52 | Two pages of 308 got the same 503 as in run 42, 37 s after a kill of all. | The same. The cores were 1% idle, at a load average of 58. |
| 43 | P99 | Two watches on two servers were silent for 6.1 and 7.1 s at the same time, in 5,775 cases. | **Open, with no test.** Five cold servers were taking a restore, with the cores 1% idle. By reading, `WatchGroup` sends a status at every eighth tick, and a late loop skips ticks, so its delays add up. A reader counts itself blind after 6 s, so it learns nothing false. |
| 43 | P105 | A reader that stalled for over two minutes got no `end`. It got every change of the eight sensors that are followed, in order. | **Very likely the check's error, which is not mended.** Events count only once the reader's socket is full, and this kernel lets its buffer grow to 32 MiB. We ran the stage alone against one server. With a buffer of 0.4 MB the `end` came, twice. One of 32 MiB took all 11.8 MB, with the same outcome as in the run, whose buffer was not recorded. |
| 44 | P27 | Outside faults, 30 pages of 19,640 ended over 1 s past their wait. | Very likely a lack of CPU. All came in the cluster's first 90 s of health, with no core idle, at load averages of 87 to 110. |
| 44 | P29, P93, P108 | Thirteen pages during another server's cut, one layer and one push got "too held up to check keys". So did 16 pages outside faults, which is within P28's 0.1%. | Late loops, with the cores at most 1% idle, at load averages of 86 to 155. The push was refused, not lost. |
| 44 | P43 | One write took 1.9 s, and got a 503. | A later write to its sensor had overtaken it, as in run 36. |
| 44 | P50 | Healing took 168 s after two servers were dead for 20 s, and 97 s after one was removed and added. | Very likely a lack of CPU, at load averages of about 100 and more. In the first, `status` showed replicas coming back steadily. The same fault healed in 35 s in run 43. |
| 44 | P52 | After a kill of all, 1,368 pages of 4,380 were refused or incomplete, and healing took 88 s. | The cold start again, with no core idle, at load averages of 112 to 143 |
| 44 | P87, P104 | An ended key got a 503 twice, and so did the `end` of a revoked key's watch. Each server had "yet to save a change to keys". | The check asks for a 401, as in run 41. No server served the key, and the watch ended before the revocation was acknowledged. |
| 45 | P52 | After the last kill of all, 311 pages of 1,308 were refused or incomplete, and healing took 46 s. | The cold start, with no core idle, at a load average of 112 |
| 45 | P104 | A watch ended 2.1 s after its key's revocation, with the same 503. | As in run 44: it was in time, but had no 401. |
| 45 | P27 | One page of 12,823 ended 1.5 s past its wait, which is within the 0.1%. | It came 3 s after the cluster first turned healthy, with no core idle. |
| 46 | P47, P56 | One server was dead, and another was restarted. The third failed `/readyz`, and 25 writes took up to 11 s. Two more took up to 3.5 s in the other such step. | The restarted server took 22 s to listen, with no core idle at a load average of 156. The stage allows it 12 s. So the third was alone, as it said, and it passed 7 s after the other listened. That accounts for 47 of P56's cases; one was not traced. |
| 46 | P50 | Healing took 97 s once two lost servers returned after a recovery. | Probably a lack of CPU, at a load average of about 100. It was not traced further. |
| 46 | P52 | After a kill of all, 180 pages of 418 were refused or incomplete. | The cold start, with the cores 3% idle, at a load average of 113 |
| 46 | P54 | A second server restarted 5 s after the first had died. | The known issue |
| 46 | P108, P27 | One push had no reply in 3 s. Twelve pages of 52,961 ended over 1 s past their wait, which is within the 0.1%. | All came within 24 s of the healing of that kill of all, with the cores 2% idle. |

| Run | Not exercised, besides P3, P31, P41, P65 to P68, P72, P90 and P116 to P118 |
|--:|---|
| 42 | P34, P38, P49, P53, P59, P62, P78, P84, P85, P95, P105, P107, P113, P115 |
| 43 | P26, P49, P53, P54, P58 to P60, P62, P78, P85, P107 |
| 44 | P34, P38, P49, P53, P54, P61 to P64, P71, P78, P82, P84, P85, P95, P105, P107 |
| 45 | P26, P29, P34, P38, P39, P49, P53, P54, P58 to P64, P78, P82, P84, P85, P91, P95, P105, P107, P115 |
| 46 | P38, P49, P53, P59, P62, P78, P85, P95, P105, P107, P115 |
| 47 | P26, P29, P32, P34, P37 to P39, P49, P52 to P54, P58 to P64, P78, P82, P84, P85, P91, P95, P105, P107, P115 |

**Run 44 was stopped because it could not end before the release.** Its record up to then was judged. It had no last kill of all, and no reading of the whole registry.
Run 45 is a short one that has both. It does not clear run 44's violations.

Commit 120a55c9 has the last fixes to pushed readings. Runs 47 to 49 also have those to clocks and to `top`, and so the code of the release.
Runs 48 and 49 are our own and not the independent check's, with the driver's default traces. Run 48 had ten cores. Neither has the stages `each`, `two` or `return`, so they do not clear the slow healing of runs 44 and 46.

No run lost an acknowledged write or gave a wrong answer. Where a lack of CPU is named, the evidence is the load at that moment: no run was repeated on idle cores.
Our own builds, the judging of run 44 and the trials for P105 added to the load of runs 44 to 47.

## What earlier checks saw once

These are the worst figures of runs 1 to 5. Runs 6 and 7 exceeded none of them, but for a SIGTERM of 6.8 s.

| Seen on aa481e6, on starved cores | Now | Verdict |
|---|---|---|
| Requests with no reply in 39 s | None of 212,326; the slowest took 17 s | Not repeated. Searches had the bug under P27 above. |
| Writes refused after over 2 s, while groups wait | None of 1,739; the slowest took 0.7 s | Not repeated |
| The Java client past its 5 s | None of 126,489 by over the check's slack of 1 s; the most was 0.5 s | Not repeated |
| A SIGTERM of 14.8 s | None of 30 over 8 s; the slowest took 6.4 s | Not repeated |
| Healing of 15 to 146 s after a kill of all | From the restart, answers were whole after 7 to 22 s and the cluster healthy after 9 to 29 s; once 79 and 85 s, with no core idle | It follows the CPU, as far as these runs show. None had idle cores while five servers started. |
| Incomplete pages with no fault | One, besides the cursors' 503s | Not traced |
| Incomplete pages with up to 10% of packets lost | None of 2,599 | Not repeated |
| A rejection at exactly `reject_below` | None in 23.9 million rows | Not repeated, and not traced |
| 18 s of incomplete answers after a pause, at 20,000 queries a second | Once each of three lone pauses of 11 s had ended, no first page was incomplete | Says nothing of that load: these runs ask for about 90 pages a second. |

## Changes to the driver

| Change | Why |
|---|---|
| A restore into a new cluster has `--old-cluster-stopped`. | Without it the gateways stay paused. |
| After a recovery that names missing sensors, the operator runs `restore --abandon`. So too after a restore that added all it had, and names sensors newer than its backup. | Answers now stay incomplete until then. P61, P62 and P64 still judge what is gone. |
| P36 lets a read go through a former gateway, if the sensor had `reports` there or its ledger may have been lost. Two new checks hold that to three reads, none of which is ever shown. | Only the old gateway can end its arm. This was weaker, so the listed check is back beside it, with a third new one: no read follows a cancel that was answered outside faults. |
| P22 dates a repeated report from its first try also when a restore has numbered it anew. | It already did so elsewhere. The value and the window are as before. |
| The planted lie for P19 avoids searches with `reject_below=0`. | On run 1 it picked a fresh miss, which such a search rightly calls a predicted match. So it changed nothing, and went unnoticed. |
| `--races` adds five changes at once to one sensor, abandoned writes to gateways, kinds and settings, the deletion of a kind or gateway as a sensor is given to it, and areas that are huge or cross the antimeridian. | These requests were behind known bugs, and the driver sent none. A backup may hold the two gateways that they add. |
| `rough` and `each-rough` add a damaged file, failing writes, repeated short pauses, a second kill during a start, reset connections and a thin link. | The same for faults. Delayed packets are still missing: the kernel had no `netem`. |
| `return` starts lost servers on their folders after a recovery. `export` exports under load, and imports the result at rest. `lone` repeats single pauses and cuts. `outage` is a long stop of all that costs one disk. | |
| If `status` still asks for a plain `servers recover` after 45 s, the operator runs it. A server that will not start on a damaged folder is emptied. | So that a run goes on. They count as breaking P50 and P51, and excuse nothing. |
| `--load` scales the rates of the Python clients, and `storm` is a stage. | For a run of over an hour on two cores. |

The new P36 took three tries, each judged on run 1's record: the first forgot cancels within 5 s of the move, and the second those after a restore.
On that record the checker caught 123 of 125 planted lies, those for the new checks among them, and then P19's once it was mended. P54's had no material, since the true record breaks it.
On run 8's record it caught 126 of 133. The other seven had no material, five of them because that run had no races or export.

## Reviews of changed tests

Each change was reviewed by a model that had not written it. Only `HeldUpLimitsTest`, the driver's excuse for a stall, the two tests' `read` and the burn's first four were also run, the burn on seeds 10600014, 10900026 and 13000001 to 13000090 on c081d1c4,
in a copy without the changes to removals and clocks. The rest were read.

| Change | Verdict | How |
|---|---|---|
| The driver's P36 | **Weaker**; mended | It passed up to three reads through any gateway at which the sensor had ever had `reports`, and after a recovery through any that it left. Its reason, that P3 needs this, is false: keeping the split for ever holds both, at 15 reads an hour. |
| The driver's P22 | As strict | It dates a repeated report earlier, which is stricter on `taken_at`. |
| The planted lie for P19 | As strict | The lie and the check are the same. |
| The burn's 780 s for each recovery | **Weaker**; mended | Overlapping rests were added up, so 9 of 92 seeds had no floor. 260 s is truly too little: 18 of the 73 seeds with a rest fail it. Excusing each moment only once passes all 73, and leaves each a floor. The burn now does that. |
| The operator's token in disaster plans | As strict | Writes take the path that they take over HTTP. Other plans, and the lab's restore, still do not. |
| One removal at a time in restore plans | **Weaker**; mended | It halved the removals of the whole plan. No seed failed without it. There are two again, and the checker allows only what a restore may bring back. |
| The excuse for half of the clocks | **Weaker**; removed | Its reason was two leaps ahead within 7 ms. It excused any half being wrong, in any direction, until they restarted, and hid a server that was 48 s off in a calm. |
| The burn's excuse for a wrong clock lasts while every server is paused | As strict | It starts no excuse, and adds at most 50 ms. |
| A floor of three quarters of what ledgers allow while shards have leaders | **Weaker**; advised against | Time without a leader would lower its own bar, and the share lay just under the seed that had failed. |
| Six tests and the burn's operator, for [the wait after a power cut](waiting-after-a-power-cut.md) | As strict on data; **weaker on healing** | They proved healing with no operator, and now pass with one, or with new seeds. A needless wait after any lost disk passes the random ones. |
| `RandomDisastersTest` keeps a true copy of the map | As strict | No promise covers the loss of every replica. |
| `SlowShardsTest` asks for no whole answer at 30% loss | **Weaker** in that; stricter against too short a limit | Its bound, faults and seed are the same. |
| `FailoverTest` pauses its server as the write arrives | As strict | It watches that one write. |
| `SharedEndpointTest`, `DeviceRadioTest`, and `MessageIdsTest` for a case of `ObserveTest` | As strict, but for one case | As reviewed, none asserted that requests to another device leave a device's ids alone. |
| `EveryRowCountsTest` expects a refusal of `#1 Mill St` | As strict | A row that is silently lost still fails it. |
| The second that was added to the driver's repeated pauses | **Weaker**; mended | It excused every failed search and write in that second. From run 17 on it is gone, and only that server's 503 which says that it stalled is excused. The reviewer wrote this mend, and the next row reviews it. |
| The driver's excuse for a 503 that says that its server stalled | As strict as the list | No promise says that every write succeeds, and P28 covers searches, none of which is excused. The write must still have `Retry-After` and undo nothing. It excused one write in runs 16 to 19 and 21. With that write changed to another server, text or status, to 1,001 ms after the fault, or to no `Retry-After`, the check failed each time. Its second counts from the fault's end, which is up to 0.6 s after the last pause: that much more than a server needs. The default plan has no such fault. |
| `HeldUpLimitsTest` sets its 16,384 searches up again if one was answered early | As strict | It repeats only a set-up that failed, and asserts once. A limit that is too high or too low still fails it, as does a search that ends in an error. Only a machine on which every set-up fails for 300 s could fail it by luck. On two shared cores it passed 11 of 11 at its first try, in 3 to 8 s; five of those ran beside four busy loops. |
| `SmallServer` repeats a request for a key after a 503 | As strict | No test asserted on that reply. |
| The gateway's tests, from c081d1c4 to 902762ad | As strict | Cases were only added, but for those in the row on `SharedEndpointTest`. `MessageIdsTest.aFloodOfReadsTakesNoIdFromArmsOrFromAnotherDevice` has the case that was missing there. `DeviceRadioTest`'s helper keeps its 4 s and its assertions. |
| The page's test waits for a function in place of a string | As strict | It asks the same. |
| `MisdatedEvidenceTest.shouldLeaveAnUploadedModelAsItIs` | As strict on wrong ages; **gives up one true age** | A lone server cannot tell that case from one in which the age is wrong. The model's bytes must now stay too. |
| `StoredOutOfServiceTest` lets a reading stand against an older word | **Weaker** as first written; mended | It also did so for a word of unknown age. On a real server and gateway, five docks that said "out of service" with no usable date were then matches at 0.9995; on 902762ad they were unchecked, and on 00dce6fa they are again. |
| `ServiceOrderTest` leaves a quick return unchecked, where it expected a match | As strict on wrong answers; **gives up one match** | The old test was wrong: a repeat of one sample over slow radios gives the same entries, and there a match is false. The new one forbids both a match and a rejection, and asks for the device back with its next sample. |
| `HistoryAndSampleTest` places its sensors with `notes_stays` | As strict | Servers set it on every such entry. The assertion is the same. |
| `BackupFilesTest` has a proxy refuse the step that spends the budgets | As strict on gateways | The same step fails, and the assertion is the same. As reviewed, no test was left in which a server refuses a `highest_seq` of 2^52. |
| `BackupTest` expects a damaged model to change nothing | Stricter | A restore that halts half-way is now in `InterruptedRestoreTest`. A cut file must still leave an unfinished restore unfinished. |
| `WipedSurvivorTest` splits a helper | As strict | The steps and their order are the same. |
| `read` in `StoredSampleAfterMoveTest` and `ForgottenMoveTest` counts the planner's reads | **Weaker**; mended | Any read in 292 s passed, so no search had to read a moved gauge, and its old sample did not have to come as late as 300 s. One call of 30 needed a change: the planner had read at 272 s, and a gauge that repeats its sample is left alone for 30 s. The mend keeps the old guard, and waits those 30 s only after such a read. |
| An independent check's script for [changes of the map](bugs/shard-goes-by-old-map.md) goes on after a 503 | As strict | A 200 during the cut meets the same checks. A 503 must say that the change is saved, and come again on a repeat. Those two are its evidence: its later searches follow a healed cut, so the shard has heard by then. The codes change 4 s into a cut and not 13 s, and again on the repeat. |

## Promises that the check never exercises, or barely

Each test method named here was read. Of a class named alone, one case was.

| Promise | Covered by | Not covered by these |
|---|---|---|
| P31, estimates and honest chances | `RegistryTest.shouldEstimateASensorAsASearchDoesAndSayWhenItIsInDoubt`, `LearningTest.anEstimatesIntervalHoldsTheValueAsOftenAsItSays`, `EstimateTest.theEstimateIsWithinAFifthOfTheScore`, `QualityTest.forecastsThatTurnWrongAreNoticedWithinTenMinutesAndReadsCorrectTheEstimate` | That `estimate` contacts nobody: no test was found that asserts it. |
| P41, rations | `RationingTest.aGreedyAppCostsItsRationAndAnotherKeepsAnswersAsGoodAsAPollers`, `AllowanceTest` | Real processes |
| P49, import | `SensorImportTest`: `damageAfterManyBatchesChangesNothing`, `aRerunKeepsALoweredBudgetAndAPause`, `aRerunFinishesAnInterruptedImport` | They use a stand-in for the registry, so not a rerun's effect on real ledgers and models. |
| P65, upgrades | `ReleasedDataTest` and `ReleasedClusterTest`, on folders of both releases | Old gateways and apps, and one server at a time: see [the upgrade's check](upgrade-to-0.2.0.md) |
| P66, clocks | `SuspendTest`: `aSuspendOfEveryServerVoidsFreshnessAndMovesCivilTime`, `suspectedSuspendsRefillNoLedger` | Real clocks |
| P67, full disks and heaps | `StorageTest.fullDisksRefuseWritesAndLoseNothing`, `HeapGuardTest`, `OutageTest`: `shouldAskForSpaceAndNotForRecoveryWhenDisksAreFull`, `shouldWarnAndThenRefuseSensorsBeforeTheHeapRunsOut` | A real full disk |
| P68, overload | `FairQueueTest.aFloodKeepsTheLoopBusyAndItsWaitsShortAndCostsAnotherAppNothing`, `HttpFrontTest.servesTheOperatorAndHealthChecksWhileEveryQueryLoopIsStuck` | A whole server under a real flood, which `lab/overload` measures |
| P72, certificates | `NetworkTest.aFrameGoesOnlyToTheRoleAndNameThatItIsFor`, `RotationTest`: `aCertificateSpeaksOnlyForItsHolder`, `revokingEndsAnOpenConnectionAndANewCertificateMendsIt` | The bound of 3 s |
