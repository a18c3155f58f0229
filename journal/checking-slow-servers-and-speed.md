# An independent check of slow servers and the speed work

The changes after 08fe3f7d let a commit go on before a lease holder's disk, send to distant followers without waiting, end hopeless waits, and reuse more memory. This check looked for stale answers, lost writes and weakened tests.
It found no fault in the new replication. It found two older wrong answers, and fixed one.

## Real servers

Each run is `lab/promises/run.py`. The five promises held in all of them.

| Servers, plan and seed | Cores | Build | Broken |
|---|---|---|---|
| 5, `power-cut,freeze,leases:45,mix:60`, 964581 | Quiet | 90a6e170 | Nothing |
| 5 in zones, `slow,zones,sites:90`, 230529 | Quiet | 90a6e170 | P161, twice |
| 3, `mix:30`, 7 | Shared | 90a6e170 | P161, once |
| The second again, after the fix | Quiet | 95ca73d6 | P126, once in 47 |

| Break | What is known |
|---|---|
| P161 | [A tile was empty](bugs/empty-tile-as-majority-returns.md) as a shard got its majority back. Fixed. |
| P17, from an earlier run | [`top` can skip a new match](bugs/top-skips-a-new-match.md) while a leader is late. It was staged in simulation, and has since been fixed. These runs had 200 cases and no break. |
| P126 | A push's second value for one time was not listed as refused, while two servers were paused in turn. The right value was kept. [A second try](bugs/retried-push-lacks-a-refusal.md) gives the same in simulation. It is open. |
| P27, P56, P75 and P152, from an earlier run on overloaded cores | None came back, and that record was gone. A starved server now fails `/readyz` on purpose, which is P56, and P27 and P75 are bounds on time. P152 passed 129 cases here, and has [a likely cause](bugs/usage-above-the-real-contacts.md). |

The check itself had a fault: its new rule for the feed's gaps stopped the verdict at any page that got no reply. That is fixed, and `doctor.py` catches the lies for P118, P170, P180 and P181.

## Suspicions

| Suspicion | How it was tried | Result |
|---|---|---|
| A lease holder loses a queued entry, and passes its gate without the leader | `QueuedEntriesTest`, 200 seeds: slow disks, distances, close writes, power cuts, lost packets | No stale read. Whoever the gate hears has the entry, or has fenced the leader. |
| A queued entry counts toward the majority | The same, with most disks hung | No write was acknowledged. |
| That test cannot fail | Two planted bugs: queued counts as stored, and sent counts as queued | 15 and 7 of its 24 cases failed. |
| A follower reports an entry before its own reads see it | Read | No: nothing leaves the `Outbox` during the task that publishes the tail. |
| A lasting refusal loses rows, or blocks later reads | `HopelessWaitsTest`, beside cluster version 9 | The same rows, and over nine tenths of the reads. Late searches take about 30 ms in place of 860. A verifying search still gets its read. |
| The verdict on slow servers flaps, or lists many | `StragglersTest`: random reports, and a server at the threshold | No. |
| A sound server is called slow beside 0.4.0 | `StragglersTest` | **Yes.** Old servers report nothing, which read as no starvation, so on a crowded machine `status` blamed the upgraded one. They are now left out of the comparison. |
| One query's rows appear in another's answer | Read every caller of `SpareRows.giveBack`, and the cached cells | No. Shared parts are counts, which have no rows, and a slot's place never changes. |
| Seldom pings hide a dead server | Read | No. A server is doubted after 200 ms of silence, much as before. |
| The new rule for a suspend's witnesses makes readings too young | Read | No. It only makes a suspend harder to deny, which makes them older. |

## The tests that were changed

| Test | As strict as before? |
|---|---|
| `PlacementPlannerTest` | **No, and neither is the product.** A server that is twice as slow used to fall from 60 replicas to 33-42 in a minute. Its whole crew now falls to 42-50 in an hour. [That was chosen](region.md), so the old bound cannot return. |
| `BulkPacerTest` | It is as tight, but for a new rule: a bulk load now goes on slowly while queries queue, where it used to stop. |
| `SpareRowsTest` | It had lost its bound on the size of fresh rows, and has it again. |
| `OutrunVoterTest`, `lab/bugs/open.txt`, the columns in `checks/layers.py` | Stricter |
| `PricesTest`, `HeldUpLimitsTest`, `ApiTest`, `SealedParentTest`, `ReadingDuringSearchTest` | Yes. They have new constants or arguments. |
| `EveryFieldTest`, the burn's `Replicated` | Yes for old fields. The new `feed_stamp`, `pushed.source`, `pin_floors` and unsaved chunks are excused. |
| The burn's `Workload` | Yes. Some millions of seeds have new plans, and no test pins a seed among them. |
| `CallTest`, `SitesTest`, `LeaseTest`, `CachedChanceErrorTest`, `MultiplierTest`, `PlannerTest`, `SleepersTest`, `CrewsTest`, `ReturningServersTest`, both tests of random recoveries, `SuspendWithWrongClockTest`, `BriefChangesTest`, `NewFormsWireTest`, and the rest of `lab/promises` and `lab/runner` | Yes. They only gained cases, or follow new signatures. |

## Not tried

- Real servers of 0.4.0. Their messages were only read, or imitated.
- Real slow disks, real CPU quotas, and more than five servers.
- Changes of members beside distant followers, and merges amid the new stages.
- Races between threads in `OwnEdgeLines`.
- The tests and scripts of MQTT, GBFS, OGC and heartbeats, which another check read.
