# Leads on the order of readings and on the budget

| Lead | Outcome |
|---|---|
| A late answer backdates a small move. | It holds under cluster version 9: `ReadingOrderTest.aLateAnswerDoesNotBackdateASmallMove`. |
| A leader can drop the entry that undates its shard. | True by the code, and not reproduced. `DateWatch` now keeps a finding until an entry has been proposed, and takes it back if that fails. It has no test of its own. |
| Undating skips a sensor that is moving, or is being split off. | [Fixed](bugs/undating-skips-leavers.md) |
| A step back hides part of a suspend. | [Fixed, if a gateway stayed up](bugs/errors-that-no-server-sees.md) |
| A restart forgets a loss of track. | It held on a lone server whose machine stayed up, since the uptime shows the step: `ClockAcrossRestartTest.shouldNotForgetInARestartThatAStepBackHidASuspend`. Several servers, and systems without an uptime, were not run. |
| A gateway starts with its clock behind. | [Fixed](bugs/gateway-clock-set-back.md#a-clock-that-is-behind-from-the-start) |
| A CoAP message id recurs after a step of the gateway's clock. | [Confirmed, and open](bugs/coap-id-comes-round.md) |
| A new leader takes a small step back for a great one. | [Fixed](bugs/small-step-taken-for-great.md) |
| A push is saved during a read, after clocks were mended. | [Fixed](bugs/mended-clocks-drop-push-after-read.md) |
| A removal after the restore of an old backup lets an older push count. | [Fixed](bugs/old-backup-reading-passes-for-history.md) |
| A report under a given-up arm is dropped just after a push. | It holds: `ReadingOrderTest.aPassedReportFromJustAfterAPushIsNotDroppedInSilence`. |
| A deleted gateway that is put again as paused is read through. | [Fixed](bugs/gateway-put-again-paused.md) |
| A gateway that only pushed is not paused after a recovery. | [Fixed](bugs/first-address-not-paused.md) |
| A registered sensor gets none of a backup's liabilities. | [Fixed](bugs/restore-forgets-arms-past.md#a-sensor-that-was-registered-first) |
| A restore knows no arm made since its backup. | [Fixed for one arm of a sensor with `reports`](bugs/restore-forgets-arm-of-later-gateway.md) |
| An address translator changes under an arm, or several arms were abandoned since a backup. | [Nothing can show them](proof-that-an-arm-ended.md#what-is-still-not-seen). |
| A forced recovery gives a shard an older share of a device. | [Fixed](bugs/stuck-recount-doubles-share.md) |
| Nobody pays for a report just after a move. | True, but the report is among [the tries that nobody hears](bugs/lowered-budget.md), which the reads pay for anyway. Every budget from 11 to 30 holds: `LoweredBudgetOnALossyRadioTest.shouldKeepThemThroughAMoveToAnotherShardJustBeforeAReport`. |
| An arm that never existed is abandoned. | Not for a change of endpoint after it has ended. [Confirmed, and open](bugs/abandons-arm-of-silent-sensor.md) for a sensor that is silent through two changes of gateway. |
| 5,000 queries cost twice the contacts of 50. | Not reproduced. Fifteen bursts over 40 docks cost 154, 156 and 201 contacts on three seeds, where bursts of 50 cost 145, 156 and 195. `HerdContactsTest` runs five bursts over 400 docks, where the two differ by about 1% at most on 20 seeds, and by 41% or more on three once every query of a herd counts as demand. Over 40 docks they differ by 3% on average, but by up to 31% on one seed, when only one run finds a false claim and its price halves. The first run's script is lost. Demand counts 2 queries a second at one place, so a herd that took longer to send would count for more. |
| `usage` is above the devices' count. | It counts a probe whose outcome was lost, as the ledger does. No server can tell whether that was transmitted: `UsageTest.shouldCountAProbeWhoseOutcomeIsLostAsTheLedgerDoes`. The manual now says so. |
| A former gateway reads after its cancel was answered. | A cancel is repeated if its outcome is lost in a move, as the manual says. It is paid for, and abandons nothing: `FormerGatewayTest.shouldRepeatOnlyACancelWhoseOutcomeWasLostInAMoveToAnotherShard`. The seven real cases were not run again; [seven earlier ones](bugs/cancel-through-former-gateway.md) were traced. |
| A sensor is read again within 5 s amid faults. | [Fixed](bugs/new-leader-reads-again.md) |

## Not run

- A watch showed an older reading than a search of the same millisecond.
