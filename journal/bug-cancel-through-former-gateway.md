# A sensor is read through a gateway that it has left (a stated limit)

**How it showed.** [An independent check](promise-check.md) of real servers: 2 to 3% of all reads went through a sensor's former gateway, though reads are promised to go through the registered one (P36).
Its sensors change gateway far more often than a city's do.

**Cause.** A device keeps an arm for each gateway, so only the gateway that sent one can have its end confirmed. [That cancel](bug-old-gateway-arm-budget.md) is a read. It is paid for, is tried three times at most, and its value is never shown.
A paused sensor, or a paused gateway, gets none. The cancel after a lowered budget goes through the registered gateway, and breaks no promise.

**What was tried.** Without the cancel nobody can know that the old arm has ended: its last report and four repeats may come at any time, and a rejection may be lost. Both ways to live with that were built, and run on a busy simulated dock
with a budget of 30 that changed gateway every two hours. Reads are those of the second hour.

| | Reads through the former gateway | Reads an hour | Armed by the new gateway | |
|---|--:|--:|---|---|
| **Cancel through the former gateway** | 1 for each move | 14 | Yes | Kept |
| Send none, and keep the budget split | 0 | 14 | Never, while the former gateway is registered | Replacing a gateway would cost its sensors half their budget, with no reports in exchange. |
| Send none, and abandon the arm once the gateway has been told to drop it | 0 | 10, then 5, then 6 | Not after the third move | Each move takes 5 contacts an hour for good. A budget of 5 or less cannot spare them, so it could be exceeded. As built, it also armed again while the former gateway was only cut off. |

Keeping the split breaks no promise, and abandoning the arm can. Both do lasting harm to each sensor that moves, to spare it one contact that it has the budget for. So neither was kept.

**Test.** The guarantee now states this read, so the expected failure has become `FormerGatewayTest.shouldReadThroughTheFormerGatewayOnlyToCancelItsArm`, which allows exactly one. `shouldNotReadAPausedSensorToCancelItsArm` passes.

**Checked.** Not yet.
