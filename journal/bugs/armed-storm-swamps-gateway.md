# An armed storm could swamp a gateway

**How it showed.** In `storm-half-armed` one seed offered a gateway 1.02 of its capacity, where the target is 0.8.

**Cause.** A leap is reported within 8.5 s, and nothing bounds how many of a gateway's sensors may leap together. The 625 armed docks and monitors of one
gateway could offer 74 reports a second to a capacity of 50.

**What was tried.** Each shard gave leaps only to as many of a gateway's sensors as could take 15% of its capacity; the rest wait for their period. In a tenth of the storm:

| Seed | 337299 | 51 | 52 |
|---|--:|--:|--:|
| Peak load, as it is | 0.68 | 0.63 | 0.57 |
| With the quota | 0.65 | 0.58 | 0.62 |
| More contacts | 13% | 10% | 21% |

So the small storm does not show the fault, and leaps are little of its peak. The quota would also take the 10 s report of a jump from most armed sensors, so it was not kept.

The whole storm on that seed now peaks at 0.98, and 214 of the 218 offers in the fullest five seconds that we sampled were reports. So holding reads back cannot help. With no leaps at all it peaks at 0.70,
with 3% fewer contacts, and rivers' calibration passes too (0.022 for 0.041). Each ran once. Leaps are therefore the cause.

No bound can keep them all: the reports of 625 sensors within 10 s are more than a gateway of 50 a second can carry, and a device cannot be told to hold back without a contact. We kept the leaps, since a gateway
that misses reports says so and its sensors' silence then counts for less, and the reference gateway asks for none.

**Two further attempts, on the whole storm.** Each is one replay of seed 337299 after 20 minutes of warm-up, on one server. The jumps are 450 in three hours of `day-armed` from 10:00, on seed 12, each lasting 20 minutes.

| | Peak load | Storm's gates | Storm's contacts | Jumps right in 10 s; in 130 s | Day's contacts a sensor-hour |
|---|--:|---|--:|--:|--:|
| As it is (the storm is the earlier run) | 0.98 | Rivers fail `calibration` (0.041) | | 95%; 96% | 1.38 |
| Leaps only for the 63 most asked of a gateway's sensors in each shard, counting the arms that are held | **0.75** | All pass | 766,874 | **28%**; 68% | 1.39 |
| A leap of three quarters of the span, for all | 0.82 | Rivers fail `calibration` (0.039) | 774,002 | 94%; 95% | 1.38 |

The quota meets the storm's target and costs next to no contacts. But it trades a load that is about at capacity for a few seconds of a storm for minutes of wrong answers after most jumps, every day, so it was not kept. Arming fewer sensors would leave
their jumps to the next read, and was not run. Giving the others a leap spread over two minutes was begun and not run; it too would miss the 10 s. The larger leap bounds nothing, since the storm moves a dock as far as a jump does,
and it missed both targets narrowly, so it was not kept either.

**Fix.** Every sensor keeps its leap, and the time over which it is spread grows with the crowd. If all of a shard's sensors behind a gateway leap at once, they take a third of its capacity. That is 8.5 s for up to 140 sensors behind a gateway of 50 a second, and 23 s for 375.
The time is stored with the arm, since the odds of a silent sensor during a rush depend on it. Each row is one replay of the same storm:

| A shard's share of the gateway | No bound | A half | A third (kept) |
|---|--:|--:|--:|
| Peak load | 0.98 | 0.83 | 0.804 |

That is 201 offers in five seconds where 200 are allowed, so **the target is still missed, by one report.** We stopped there, since a smaller share would be fitted to this seed, and would leave a leap little faster than the usual period.
Air fails `calibration` in both runs (0.036 and 0.040). In a tenth of the storm it does so with no bound too (0.038), and we did not find out why.

**Cost.** Where every sensor is armed, 57% of 450 jumps were right in 10 s, against 95% before, and 95% in 30 s. The lab still holds them to 10 s, and reports a miss. Unlike the quota, it leaves no jump waiting for minutes by design.

**Test.** `ArmPolicyTest.sensorsThatLeapTogetherDoNotSwampTheirGateway` now reads each arm's own time in place of the constant, and passes.

**Checked.** No independent check has tried to break it yet.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.
