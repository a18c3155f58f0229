# An armed storm can swamp a gateway (open)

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
that misses reports says so and its sensors' silence then counts for less, and the reference gateway asks for none. A larger leap, which fewer sensors in a storm would make, was not tried.

**Test.** `ArmPolicyTest.sensorsThatLeapTogetherDoNotSwampTheirGateway`, expected to fail.
