# Retiring arms

An *arm* asked a sensor to report by itself when its value crossed a threshold. [Armed reads](armed-reads.md) tells how they were built. Release 0.5.0 sends none.
**The last release with arms is 0.4.0 (3c08a826), and the last commit is d74469ca.** It has the policy, the forecasts from silence, the armed scenarios and their tests.

## What they gained and cost

| | With arms | Without |
|---|--:|--:|
| Contacts a sensor-hour, every device with the lab's firmware (`day-armed`) | 1.22 | |
| The same with stock CoAP devices, which are all that our gateway could arm | 3.31 | 3.51 |
| A gateway's load in a storm among armed sensors, where the target is 80% | 90% | |

These are 0.4.0's figures, and were not measured again. No real device has the lab's firmware, so what a user could get was 6%.

Against that stood eight known issues, and in five of them a sensor could pass its budget. A report is a contact that no leader has charged, so the budget rested on knowing
that an arm had ended. Each round of checks found another way not to know: a lost acknowledgement, a new address, a restore, an address translator.
Each fix was one more field in the record of an arm. The commit that removed them (19c0888b) took 1,300 lines out of the servers, and 4,300 out of the tests, scripts and pages.

## What was kept, and why

The replicas' half stays, for entries from before cluster version 10. Arms decide a ledger's rate, the numbers of readings, and whether a reading trains a model, so a
replica that ignored them would differ from a 0.4.0 replica beside it. `ReleasedLogTest` holds it to the very rows of 0.4.0, at eight points of each of three random logs.
Twelve more logs for each family agreed too.

A new leader sends no arm, cancel or watch. Sending cancels would have given most budgets back by themselves, but it needs the whole leader's half: strays, endpoints, tries.
The operator gets the same by turning `reports` off under 0.4.0 first. A 0.4.0 replica under a new leader would take silence for evidence while nobody listens, so the
leader logs `arms_lost_ms` for any gateway that has a live arm in its state. It looks every second rather than once a term, since a split's child inherits arms.

## One number in place of the record

| Option | Why not |
|---|---|
| Forget arms at the upgrade | A stock device makes one more report with four repeats, so 35 contacts. Behind a gateway before 0.4.0 it goes on, and makes 45. |
| A cap that ends after some hours | A device reports only when its value crosses, which may be months later. |
| Store the contacts to keep back, rather than a cap | It follows a changed budget better. But a sensor with a budget of 5 that was only presumed armed would drop to 1 read an hour, where 0.4.0 gave it 5. |
| **A cap on reads, which the operator clears** | Chosen. It does not keep a budget that is lowered later, which 0.4.0 did not fully do either. |

The plan was to store the rate that 0.4.0 allowed at the moment of conversion. That was wrong in four ways.

- **That rate can be too high.** After a lost history, 0.4.0 abandoned an arm only at the next probe that carried a cancel. No such probe comes now, so the conversion counts that arm at once: 10 reads, not 15.
- **It can be too low.** A restore halves every budget until the next read. Kept for good, that would halve a whole city. A sensor that is only presumed armed gets 25.
- **A presumed arm and a recorded one need different rules for shared devices.** A recorded arm must keep a sensor off a device, and keep its share. Applying that to every sensor of a cluster that was once restored would
  have blocked all new devices. So a recorded arm's cap is at most 24, which costs a sensor with one abandoned arm one read an hour, and 25 means presumed. With a device, 25 is five sixths of whatever the share becomes.
- **`reports` alone must count.** A forced recovery can go on from a replica that is older than the arm, and converts that state. So a sensor with `reports` is capped even with no arm on record, unless it is known to be out of an arm's reach.

"The next charge is numbered above the shown `seq`" was not enough either. A move forgets the reading, and a client may still have seen a report's number. So the conversion passes all 63 numbers that the arm had.
It books them as numbers that pushes took, so that the list of contacts can still follow each charge back to the one before.

Clearing a cap charges the ledger for the room that the cap left, because the device may have reported just before its restart. That delays the next read by up to 33 minutes for a cap of 15.

## What else depended on arms

After a restore, the planner patrolled districts by way of the flag that presumed an arm ([the bug](bugs/restored-sensors-never-patrolled.md)). It now asks whether a sensor has been tried since the floor of numbers was set, which is a time.

`RestoreInAStormTest.soItIsWhereTheSensorsWereImportedFirst` then failed, with 4 of 60 flooded monitors still rejected. It had passed by an accident of arms: a sensor that was read after a restore paid for its cancel,
so the next reads had to go to others. Twenty seeds showed that the test had always been lucky:

| | Seeds with a match still rejected after 560 s |
|---|--:|
| With arms | 7 of 20 |
| Without | 9 of 20 |
| Without, and each sensor that is untried since the loss is worth a read once its district is disturbed | 5 of 20 |

That rule costs one read of each such sensor, in the first storm that reaches it. The other five seeds had another cause, with arms too: the first patrol ended after one or two reads.

## What it costs

- Between the first new server and the finalization, a restore or a forced recovery halves budgets until the finalization, and leaves caps of 25. Release 0.4.0 gave the budget back at the next read.
- A sensor that is first registered after the finalization gets no cap, even if a history that was lost under 0.4.0 had armed it. Its last report can take it to 35, once.
- A program that registers sensors with `reports: true` now gets a 400.

## Checks

- `armed_devices_through_upgrade.py` has three real servers of 0.4.0 arm CoAP docks, which then ignore every rejection and use all five tries. The servers roll forward, back and forward, finalize, move a dock and restore into a new cluster.
  In one run of four hours on sped-up clocks, the worst hour had 29 contacts, and no `seq` fell. Its first version failed in its set-up, since 0.4.0 cancels the arm of a dock that is read all the time.
- `ReleasedArmsTest` does the same in the simulation, from folders that 0.4.0 made, with devices that report 15 times an hour.
- `RetiredArmsTest` converts 720 states from 0.4.0's random logs. No sensor with an arm on record is read faster than 0.4.0 read it, and a row that arrives later converts as one in place does.
- Four planted faults each failed one of those tests: no `arms_lost_ms`, no charge for clearing a cap, no numbers passed, and a tombstone without its cap.
- 66 fresh burn seeds passed. None of them has an arm.

## The gateway and the lab

They lost their arms afterwards. The gateway rejects whatever a device sends unasked, which ends a CoAP observation, and its protocol reserves the fields.
It no longer says that it can arm, so servers of 0.4.0 that are put back send it no arm. They can send it no cancel either, and so keep the room that they had left for reports.

What old entries need is in `index.shard.old`. Java has no friend packages, so most fields of `ShardState` had to become public for that. `ArchitectureTest` keeps all other packages from them, as the compiler did before.
We thought of leaving the classes where they were, behind the one door that they had. But a reader of `index.shard` could not tell which 13 of its files were dead for every new cluster.

The lab's field cannot be armed any more, so with `ARMS=1`, `lab/upgrade` ends with `armed_devices_through_upgrade.py`, whose devices are its own.
