# The burn's further faults

**The problem.** Thousands of seeds passed on a release with over a hundred bugs. Many lay behind faults that no seed drew, or in clusters smaller than five.

**Old seeds keep their plans.** A further kind changes what every seed draws, so `lab/failed-seeds.txt` would have named other faults than those that failed. Seeds from 10,000,000 on
are *wide*: they draw from all kinds, for 1, 2, 3 (three times as often), 4, 5 or 6 servers. Their command lines are written once, so seeds go stale, and `--create` is left on. Half have zones.

| Kind | What it does | What the cluster must do |
|---|---|---|
| `STOP` | SIGTERM: stops listening, hands over, exits | |
| `FAILING_SYNCS`, `HUNG_DISK`, `NO_ROOM_FOR_SNAPSHOTS` | For up to three minutes | |
| `UNREADABLE_DISK` | Reads fail from some point of one file, after a loss of power | Repair it, as a loss of data |
| `LASTING_DISK` | One disk of three or more is full, failing, hung or refuses snapshots through the next one to three episodes. It is then mended or replaced. | Lead every group between those episodes, with all the copies that the others can hold, and answer whole |
| `THIN_LINK` | One machine or each sends 2 to 500 kB a second, and loses what would queue for 10 s | |
| `HANG_UPS` | Further queries are cancelled after 0.1 ms to 1 s. So are half of the seed's writes, which are repeated elsewhere. | |
| `NEW_ADDRESS` | A server starts on its folder at a new address, or one that another has left | Be found with no other command line changed |
| `NAMESAKE` | An empty machine at a new address takes a name. Half of the time the old one boots again. | |
| `LOST_RETURNS` | A lost server starts on its folder, and apps ask it: before a recovery, just after one, or once removed | Take it back. The operator empties only a removed one. |
| `WIPED_FOUNDER` | All lose power, and the founder starts first on a new disk | Found no second cluster |
| `WRONG_CLOCK_AT_START` | A server or gateway starts up to 30 days off, and is corrected with or without a restart | |
| `RESTORE` | A backup amid faults and writes, and its restore into the same cluster | |
| `DISASTER` | Two or more servers are lost at once, or all. The operator recovers or creates a new cluster, and restores. | Keep every promise |

**A disaster needs no excuse.** Losing a majority may lose writes, and a checker that allowed that would allow a bug too. So a disaster strikes only after a backup that has every write, with nothing but splits, moves of replicas
and reads in between. All five promises are then checked as usual. `RandomRecoveriesTest` has the recoveries that do lose writes.

**Left out.** A lone server loses its disk only in a disaster. The steps of `backup`, `restore` and a seedless `--create` are the lab's copy of the commands', not their code. A proxy that hides a hang-up needs the HTTP front, and is in
`RandomWritesTest`. No lost server starts while a recovery runs, or after its cluster was given up.
For the runs from 11000001 on, none did beside another bad disk either. That is drawn again, so a few seeds in a thousand fail on [a known issue](bugs/wiped-survivor.md).

**One check was replaced.** Sensors had to average 15 contacts an hour, less 260 s for each recovery. Since [a lost ledger counts as armed](bugs/forgotten-arm.md), a recovery or a restore costs 780 s, and sound runs with several fell short.
The average now allows that, and is unchanged for a seed with none. Besides, no sensor that answers may wait over 780 s of health, which nothing checked before. On 60 seeds with
[the bug](bugs/idle-shard-time.md) that the old rule found, each of the two rules failed 15.

An independent check read the change, and found the average **weaker** for every seed with a recovery: its floor falls from 14.1 to 12.2 contacts an hour with one, from 12.2 to 6.6 with three, and to nothing with six.
The limit followed a real rise in the product's cost. The rule on waits is stricter for single sensors, but does not make up for it: a read every 779 s passes, its clock starts again at each recovery,
and it skips a sensor whose last contact went unanswered. The 60 seeds were not run again.
So seeds below 10,000,000 have the old 260 s again, with the rule on waits besides. For wide seeds 260 s is wrong: a lost ledger makes the second read wait until 910 s, by design, and an independent check saw 18 of 73 seeds with a recovery or restore fail on it.
But 780 s for each was added up where they overlapped or passed the end, and 9 of its 92 seeds had no floor at all. They are now excused only the time that lies within 780 s after one, as that check proposed.

## Runs

| Code | Seeds | Result |
|---|---|---|
| e77f0185 | 6000001 to 6000120, old faults | 119 passed. 6000049: [idle shard time](bugs/idle-shard-time.md). |
| e77f0185 with the new faults | 10000001 to 10000060 | 24 passed. 15 had too few contacts, as above. 10000011: [a leader without snapshots](bugs/leader-without-snapshots.md). Five had a server that never joined, since the operator emptied it and left it stale seeds. In those with a restore the checker did not yet know that a restored reading gets a new number. |
| The same, with those fixes | The same 60 | 10000017: [a request during a write-off](bugs/request-during-write-off.md). 10000049: the operator replaced no server of a cluster that had grown to three. Restored numbers as before. |
| 402abf57, with those fixes | 10000061 to 10000260 | 86 passed, and 114 failed only on the checker of numbers, whose examples were all restored ones |
| The same, with zones. A private copy of the checker passed over numbers above 10^12 that no contact had. | 10000261 to 10000660 | 398 passed. 10000362: [a survivor outside the map](bugs/survivor-outside-the-map.md). 10000593: [a wiped survivor](bugs/wiped-survivor.md), which is open. |
| 4acad6b5, that private checker, and a private plan with a disaster in most episodes, on 3 to 7 servers | 11000001 to 11000120 | 117 passed. 11000068: [a moved server that waits](bugs/moved-server-waits.md). 11000118: [two that moved without a map](bugs/moved-servers-without-map.md). 11000095: the lab's writes, which carried no token, were saved by a cluster without a map that the operator then gave up. All three pass since. |
| The new oracles, and a private plan of suspends and wrong clocks | 12000002 to 12000080, even | 37 passed. 12000022, 12000032 and 12000046 showed wrong ages or times: two were a step back of a clock that hid a suspend, and in one most servers had started wrong. See [the oracles](oracles.md). |
| The new oracles | 10700024 | Failed the average of contacts alone. Its two servers were healthy for 1,830 s, and its three rests need 2,340 s, which pass only while a shard has a leader. No sensor waited too long, and the limit was left as it is. [Traced](#false-alarms). |
| An early form of the oracles | 10600014 | Listed a sensor out of scope during a restore. [Traced](#false-alarms). |
| 636254f8, with the new oracles | 10001001 to 10001150 | 148 passed. 10001138: [a voter without snapshots](bugs/voter-without-snapshots.md). 10001135: one of two servers was suspended for 8 s while the other's clock was wrong, and then gave ages 8 s too young. That one is not fixed here. |
| c081d1c4 | 10003001 to 10003300 | 299 passed. 10003261: [a lone server that never elects](bugs/lone-server-never-elects.md). |
| With the first fixes to clocks, without the excuse for half of the clocks, and with the stricter average. A private plan with most faults on clocks. | 14000001 to 14000060 | 57 passed. 14000009 and 14000016: [a lone server's hidden suspend](bugs/ages-after-wrong-clocks.md). 14000056: [the check looked too late](oracles.md#what-is-excused). |
| With that fixed, and the usual plan | 10003301 to 10003500 | 199 passed. 10003432 is a false alarm, below. |
| With the checker's rule for restores, and the private plan | 14000061 to 14000160 | 99 passed. 14000137: [three wrong clocks](bugs/wrong-peer-denies-suspend.md). |
| With that fixed, and the private plan | 14000137, and 14000161 to 14000360 | All 201 passed. |
| The same, with the usual plan | 10003501 on, stopped before the end of 400 and so not counted | The last failure was 10003673. It, 10003543 and 10003587 failed the average alone, as [10700024](#false-alarms) did. |
| 902762ad | 10004001 to 10004400 | 399 passed. 10004380: [a split onto one server](bugs/split-onto-one-server.md). |
| 00dce6fa | 10004401 to 10004700 | 296 passed. 10004564, 10004639 and 10004677 failed the average alone, and do so on 902762ad too; they were not traced. 10004533 is [below](#false-alarms). |
| 0816ab54 | 10004701 to 10005200 | 495 passed. 10005049 failed the average alone. 10005048 had sensors unread for up to 822 s, and was not traced. 10004832, 10005055 and 10005069 are [below](#false-alarms). |
| 0816ab54 | 20900003 alone | Failed: [a lone server whose clock went back while it was off](bugs/ages-after-wrong-clocks.md), which is open. |
| 721742de | 10005201 to 10005450 | All 250 passed. |
| Builds before 2c43b72d | From 20900001 on, in small batches | Restored blank models had lost their version, and 20900017 showed [an unsaved founder](bugs/unsaved-founder-strands-shard.md). Both are fixed. |
| 2c43b72d | 10006001 to 10007500 | 1,492 passed. 10006755: [a group that was never founded](bugs/half-founded-group.md), since fixed. 10006636, 10006741, 10006865 and 10007451 failed the average alone, and were not traced. 10006394 and 10006438 are [below](#false-alarms), and 10006705 failed as the second did. |
| 8d93ad75 | 10008001 to 10009500 | 1,487 passed. 10008824 and 10009144 had [ages too young](bugs/ages-after-wrong-clocks.md) after a server with no other to ask had started with a wrong clock. 10009373 ended with the map [waiting for the operator](bugs/power-cut-needs-operator.md) after a wipe; why it waited was not traced. 10008466 and 10009153 failed with the messages of [10006438](#false-alarms). 10008512 and 10009036 had a sensor unread for 829 and 782 s. 10008030, 10008559, 10008779, 10008799, 10009213 and 10009304 failed the average alone. Those last ten were not traced. |

A wide seed costs 15 CPU-seconds, and cost 9 to 11 before the new oracles, on a machine with three times more work than cores.

## False alarms

| Seed | What happened | The check |
|---|---|---|
| 10600014 | It failed on an early form of the oracles, and passes on 491b02c8 and on the commit before e467b011. A private plan of restores and removals gave the same failure in 2 of 16 seeds. In both, a sensor's removal was acknowledged, the lab waited for a second removal before it put both again, and a restore brought the first back meanwhile. The manual says that it does. | Allows a removed sensor if a restore ended after its removal began. Seeds with restores remove two at a time again. |
| 10700024 | Run again on the commit before e467b011, with its probes counted each 100 s. Some shard had a leader for about 2,560 s of the 4,200, and about 2,160 s of that lay within 780 s after a recovery. Sensors without arms were read 260 s after each, then at 910 s if they got so far, and then each 130 s: as soon as their ledgers allow. | Unchanged, so such seeds still fail. Three more did: the ledgers of 10003587 allow 7.7 contacts an hour, and it had 7.6 against a floor of 9.0; 10003673 had 7.1 against 7.4; 10003543 had 5.3 against 6.0. A floor of three quarters of what the ledgers allow passed them. An independent check found it weaker, since a bug that keeps shards leaderless would lower its own bar, and it was dropped. |
| 10003432 | After four misses a sensor gets a plain read, which leaves its arm alive. The arm then reported under its old number. The leader drops such a report, and no answer showed it. | Unchanged. It takes any probe that a sensor hears for the end of its arm, and the contact log does not say which probes carry one. |
| 10004533 | On 00dce6fa, a recovery named a sensor as missing that the last backup lacked, so restores never made answers whole. The backup was right: the lab had removed that sensor 114 s before. Its editor was thought to have put it again, but its writes were not logged; see 10006438. | Unchanged. The simulated operator only restores, and never runs `restore --abandon`. |
| 10005069 | As 10004533, by its trace. The restores also brought back a sensor that had been removed since the backup, as the manual says that they do. | Unchanged. Its editor spares removals only if the plan has a restore, and here a disaster called for one. |
| 10006438 | As those two, but run again with the editor's writes logged. The sensor had been removed ten minutes before, and was not put again. Both directory groups and three shards were then lost whole. By reading, a shard still knew that it had moved away, and nothing knew of its removal, so the recovery named it as missing. That errs on the safe side, and `restore --abandon` ends it. | Unchanged |
| 10006394 | By its trace: the plan destroyed all three members, counting a lost server that was about to return as a survivor. No cluster was left, and the simulated operator did not create one. | Unchanged |
| 10004832 | Sensors 42 and 109 went unread for 836 s of health. Run again with each debt logged: after a recovery both were placed anew with a lost ledger, which began their 650 s again, as the manual says of sensors that are registered later. | Unchanged. It allows one such wait after a recovery. |
| 10005055 | By its trace: two servers swapped addresses while one was being written off. That one had founded the cluster and has no seeds, so neither side had an address at which to find the other. It served nothing, and the others had a leader for every group. | Unchanged. The simulated operator gives no new seeds there. |
