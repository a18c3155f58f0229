# Ages were too young after a clock was wrong

**How it showed.** The burn, in two of its seeds 10002001 to 10002130.

| Seed | Seen | Cause |
|---|---|---|
| 10002112 | A lone server gave `age_s` 0 for words that were minutes old. | It had restored readings from a server whose clock was 16 minutes ahead. A date in the future counted as no evidence, but only until it came. No restore is needed: any sensor that is not read meanwhile will do. |
| 10002048 | Ages were 64 s too young, just after every server woke. | One's wall clock had been set back by 65 s. It counted only the part of the suspend that took that clock ahead of its own time. |

**Fix.** When the time is in doubt, evidence has no age.

- A leader that finds a date in the future, or whose own time has gone back, commits an entry by which the shard's evidence loses its dates (`Misdating`). All of it does, since the same clock has made older words too young.
  Readings and habits stay, and so does a model that was uploaded since the last reading. Each sensor is unchecked until it is read.
- So does one whose wall clock steps back by 2 s or more with nobody to say what suspend that hid. Seeds 14000009 and 14000016 of a plan dense in clock faults showed that on a lone server, with the rest of the fix in.
- A suspend counts by what the wall clock gained. From any leap until another server has answered, only the leader's tick gives an age, and estimates and uploads wait. That replaces the 30 days which were added after a step back.

| Option for a wrong date | Verdict |
|---|---|
| Move it back | By how much is unknown. Too little leaves it young, and a server that is behind would make true dates false. |
| Mark it | Needs a field in snapshots, moves and backups. |
| Forget the reading | A start with a clock that is behind would wipe every last reading. |
| **Empty the model's recent track** | Every store already carries that. |

**Its twins.** [A gateway's clock](gateway-clock-set-back.md). And a restore or a recovery took its floor for `seq` from the wall clock of whichever server ran it, so after one that was days ahead a later cluster could give lower numbers.
Both now take the agreed time. `WrongClockAtStartTest` failed before that for a restore; its case for a recovery fails if that takes the wall clock.

**What no fix can reach.** It takes a server with no other to ask, or a majority with one wrong time.

- A clock that was ahead by less than the time until a right one first leads the shard leaves no trace. Nor does a start behind, by less than the age of the newest reading. The stored data and the clocks are then the same as after a shorter stop.
- A step back that hides only part of a suspend gives the same clocks as a shorter suspend. The guarantees assume that the wall clock shows the lost time.

The first of these is a known issue. Burn seed 20900003 showed it again on 0816ab54: a lone server's clock went back 6.6 s while it was off, and 84 ages were then that much too young.
The only safe rule left is to take the dates from all evidence at every start of a lone server, and after every power cut of a cluster. Each sensor would then be unchecked until it is read, after the commonest faults
and with clocks that are right. That is worse than the bug, and was not built. It now needs [a reboot as well](#without-a-reboot).

An uploaded model that ends in the future [is marked](future-model-comes-due.md), and not dropped.

**Test.** `MisdatedEvidenceTest`: each of its first seven cases fails with its own part of the fix taken out. `SuspendWithWrongClockTest` has the suspend after a step back, and the doubt.

**Checked.** An independent check ran three real servers through 10 pauses, restarts and steps of under 2 s: no shard lost its dates, and none of 212,543 ages was over 4 s too young. A backup from a clock 45 s ahead left all 40 sensors unchecked, also once its dates had come.
But after a step back an older history replaced a newer reading, since an upload compared only tracks. It now gives such a sensor its habits alone, unless it ends after the date that the reading had.
An eighth case failed before that.
The check also stepped three clocks back together, and the first server to lose track then vouched for the time to the next. For 5 s it no longer does; a case of `SuspendWithWrongClockTest` failed before. In a second check, an independent check ran both scripts again: all 20 docks stayed unchecked after the older history, also after small moves, new attributes and a kill, and a newer history was taken. Three servers that woke together undated 6 of 6 shards in 3 of 3 rounds. But when three of five woke 8 s after the other two, 4 of 6 shards kept their dates, in 2 of 2 rounds.

**Cost.** A lone server whose clock is set back by 2 s, or that starts behind its last readings, has every sensor unchecked until it is read again, within its budget. The forecasts of each start again from its habits.
Emptying 50,000 tracks took 175 ms of CPU. A leader scans its shard's dates once a second. After any leap of its wall clock a server gives fewer ages, for about 200 ms.

## Without a reboot

"The stored data and the clocks are the same as after a shorter stop" overlooked a clock. Linux's uptime outlasts a process and cannot be set, and the boot's id says whether two readings can be compared.
The map's holders already used both to tell a restart from a long absence.

**Fix.** Every 10 s, and at once after a leap ahead, a server saves its own time with the boot's id and uptime (`CarriedTime`). The next process in the same boot starts no earlier than that time plus the uptime since, less 0.1%.

| Option, when the wall clock is behind that | Verdict |
|---|---|
| Drop the dates of all evidence, as when a lone server's clock steps back | Safe, but every sensor is then unchecked. In a cluster it needs a new kind of doubt, which must last until others have answered and must survive a second crash. |
| **Carry on with the former time** | The restart becomes the case that is already handled: a step back under a running server. Ages stay true, others can confirm the new time, and after 15 minutes the wall clock wins. |

**What the test found.** When the wall clock won after 15 minutes, an age fell by the 60 s of the step. A leader dropped dates after its time went back only if it had itself dated a reading, so inherited dates stayed.
That could also happen after a change of leader. `DateWatch` now counts inherited dates as its own.

**Cost.** A file of 28 bytes. A lone server that started with its clock ahead is no longer put right by a restart: that takes 15 minutes, or a reboot.

**Left.** A clock that is set back across a reboot, or on a system other than Linux. `MisdatedEvidenceTest.shouldNotLetAnAgeShrinkWhenTheClockIsSetBackDuringAReboot` is expected to fail.

**The cost was a bug of its own.** Burn seed 10000016 failed its check of labels after this fix. A lone server boots 317 s ahead; its clock is put right, and it is restarted. It carries the wrong time on, so older
readings look 317 s too old for up to 15 minutes, and their sensors turn unchecked early. No age is too young. The burn takes a restart under a right clock to end a wrong time, and was left as it is.
A clock that was put right and one that was set back leave the same record, so any age is wrong in one of the two cases. A server with nobody to ask now takes the table's first option:
it goes by the wall clock at once, and drops the dates. That is also what a step back costs it while it runs. The seed passes again. The tests that asked a lone server for true ages now ask three servers,
and a lone one must give no age. Three servers that all booted ahead alike still carry the wrong time for 15 minutes, which only makes ages too old.

**An independent check** found that ten restarts, each with the clock 0.9 s back, gave an age of 73 s for a true 82: steps under 2 s were ignored, and added up. Every step is now made up.
It also found that each restart begins the 15 minutes again, so three servers that restart every 12 minutes keep the old time. Their ages stay true, so that was left.

**Tests.** `ClockAcrossRestartTest`, and the former expected failure. The older tests of a start with a clock that is behind now reboot the machine, since they would otherwise pass for this reason alone. So does the burn, half of the time.

## A gateway as the witness of a reboot

One more clock outlasts a server's reboot: the monotonic clock of a gateway, which comes with its boot's id in every report.

**Fix.** With each entry that holds an answer, the leader logs that gateway's boot, its clock, and the time of the charge, which is surely earlier. The shard keeps the last of these.
A leader that has held the shard for under 15 minutes compares it with the first report from that boot. If the gateway has counted over 5 s more than the cluster, beyond 0.3% for drift, the shard drops its dates.
Every delay errs towards silence, so a reboot with a true clock costs no evidence and no read.

| Option | Verdict |
|---|---|
| Move the cluster's time ahead by what the gateway shows | The clock may have been put right, not set back. True pushes would then be too old for good. |
| Believe a gateway at any time | One faulty gateway could empty its shards again and again. Now it can do so only when a server has just started or taken the shard, and is elected. |
| Keep a clock for each gateway | It would also cover a shard whose last gateway has restarted while another stayed up. Not built. |

**Test.** `MisdatedEvidenceTest.shouldLearnFromAGatewayWhetherTheClockWasSetBackDuringAReboot`: steps of 7 s and 60 s failed before, and with no step the age stays true.

**Left.** Ages are too young until the gateway has answered. They stay so if it restarted as well, if the shard's sensors only push, or if the step is under 5 s.
The test that is expected to fail stops its gateway, and still fails. That shard's data and every clock that it knows are then the same as after a shorter stop.

**Why no rule can mend that.** Take a stop of 70 s with the clock set back by 60, and a stop of 10 s with a true clock. With no clock that outlasted the stop, the disk and every input are the same, so the answer is too.
An age that is right for the second is too young for the first, and the step can be of any size. So the only safe answer is no age after any reboot, which means reading every sensor again. A recovery must not set off such a flood of reads.
This does not cover a step of under 5 s beside a running gateway, or a second gateway that stayed up. [Any gateway is now a witness](../gateways-as-witnesses.md), of a step of over 2 s, and for a lone server also by its wall clock.

## A restart inside a suspend

Burn seed 31300048 gave 860 ages that were 7 s too young. All servers were suspended. After 5 s one was restarted with its clock a minute behind, and after 6 s another woke.
The first carried its former time on by the uptime, which had stood still too. The second saw its wall clock leap by 6 s and asked the first, whose time matched its own *without* the leap. So it took a true suspend for a jump.

A running server whose clock steps back says that it may be behind. One that finds the step as it starts did not. Now a server is no witness against a suspend while its time is ahead of its wall clock, until a majority has upheld that time.
Putting such a server in doubt, like a running one, was the other option. Three that restart together with their clocks behind would then drop all dates, where today their ages stay true.

The new case of `SuspendWithWrongClockTest` failed before, on three servers and on five.
