# A sensor is read through a gateway that it has left (a stated limit)

**How it showed.** [An independent check](../promise-check.md) of real servers: 2 to 3% of all reads went through a sensor's former gateway, though reads are promised to go through the registered one (P36).
Its sensors change gateway far more often than a city's do.

**Cause.** A device keeps an arm for each gateway, so only the gateway that sent one can have its end confirmed. [That cancel](old-gateway-arm-budget.md) is a read. It is paid for, is tried three times at most, and its value is never shown.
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

## Two narrower breaks, traced

A calm hour of the promise check had shown 10 reads through a former gateway after its cancel was answered, and 5 that it could not tie to a cancel. The same plan on 0.2.0 (three servers, 50 minutes, seed 6302,
a fifth of the load) gave 2 and 5, among 1,962 reads through a former gateway and 97,826 in all. Each was traced by laying the sensor's acknowledged writes beside the field's contact log.

| Break | What the records show | Cause |
|---|---|---|
| A second cancel after the first was answered (2 of 2) | The sensor was moved again within 1.1 s of the first cancel's contact. The second came 260 s later. | The sensor left its shard while the cancel was on the air. The outcome goes to the shard that sent the probe, which no longer owns the sensor, and the new shard closes the charge as unknown. That part is from reading `Settlement`. |
| A read through a gateway that never armed it (5 of 5, on 3 sensors) | All three sensors were dead. Three cancels had failed, and the gateway in question was the sensor's own at the third. Then the sensor changed gateway again. | An abandoned arm ends like a lost ledger, and a lost ledger is taken to hold an arm from its present gateway. So that gateway owes a cancel too. |

Both err on the safe side of the budget, are paid for, and show no value. The first wrong guess was that a leader forgot a confirmed cancel; no leader changed in that run.

The second has a real cost: a sensor that misses three cancels, changes gateway again and misses three more loses another 5 reads an hour for an arm that never existed. To avoid that, the shard must tell an abandoned arm from a
lost ledger, which needs another stored state and another rule in the log. Only a sensor that is silent through two changes of gateway gains by it, so it was not built. The guarantee states both cases.
