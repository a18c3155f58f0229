# An arm outlived a lowered budget

**How it showed.** Lowered to 4 while an arm was on its way, a dock had 7 contacts in the next hour. Lowered to 1 while armed, it had 2.

**Cause.** Only the arm that was held was ended, and the one on its way was then taken as live. And reports under the old terms were paid for by nobody.

**Fix.** A charge carries the budget that its arm was made for ([the arm's origin](old-gateway-arm-budget.md)). If the budget is lower now, the arm is not live, the gateway is told to drop it within 3 s, the next read replaces it
as soon as the ledger allows, and each report meanwhile is charged to the ledger.

**Test.** `LoweredBudgetTest`, whose two cases fail without the fix.

**Checked.** An independent check ran 12 busy docks for five hours on each of 12 seeds, on a radio that lost up to half, amid changes of budget and gateway, removals, restores, pauses, cuts and restarts. No hour was over the greatest budget in force during it.

**A gap in it.** Burn seed 10500032 showed that a report which could not be taken, as after a removal and a new registration, was paid for by nobody, so a read followed it under a budget of 1. Such a report now empties
the bucket. Only entries of this release make an origin, so older logs apply as they did. `LoweredBudgetTest.shouldPayForAReportThatItCannotUse` failed before that. Nobody else has tried to break it.

**A second gap, on a lossy radio.** Found by reading the code, after the guarantee had been narrowed to the next probe that a device hears. A report was charged once however many tries it took, and only after it was heard, while reads
went on at half of the new budget. Stock docks whose reports took five tries, and some of which missed their next probes, had 7 contacts under a budget of 6, 15 under 11, and 20 under 18 with the gateway cut off for 45 minutes.

Tries cannot be counted, so now each probe and each report of such a sensor also pays for all that the old arm's share has over the new one (`SharedBudget.afterLowering`). Where the reads cannot afford that, the next waits an hour.
An hour is therefore within the budget, or holds nothing but the old arm's own tries and one probe to end it. `Close.pays_for_old_arm` marks the entries that apply so. The narrowing is out of the guarantee again.

`LoweredBudgetOnALossyRadioTest` counts every contact from the acknowledgement on, for each budget from 1 to 29; its three cases failed before. `SharedBudgetTest` drives the arithmetic with both sorts of device. Sending a cancel first, and
a new arm only at the read after, changed no case and was dropped. **Checked.** An independent check armed 11 scripted CoAP docks through a real server and gateway of 2d5ba659, lowered ten budgets, killed the server once, and asked to verify for 340 s. The nine at 20 or less had one report or one cancel and then no contact, also after a removal, a move, a pause or a change of kind; the one at 29 was armed again after 259 s. No whole hour and no lossy radio was tried.

**A third gap, after a restore.** An independent check suspected it from reading that fix. A restore into a new cluster took a forgotten arm to be for the present budget, so it was neither dropped nor paid for: one dock had 19 contacts under a budget of 10.
The leader now takes such an arm to be for 30, if the sensor has `reports`. `LoweredBudgetOnALossyRadioTest.shouldKeepThemThroughARestoreThatHasLostTheLedgersAndTheArmsBudgets` failed before that. **Checked.** An independent check had a real server and gateway of 0.1.0 arm 12 scripted CoAP docks, upgraded the server, changed no budget, and asked to verify for 345 s. Six reported: those at 28, 26, 20 and 12 were rejected and not read again in that time, the one at 29 was rejected and read after 147 s, and the one at 30 was acknowledged and read after 6 s. That is the cost below. No restore, whole hour or busy radio was tried.
On 902762ad an independent check lowered 2,563 armed docks behind one CoAP port that was at its limit of message ids, and 238 behind a gateway registered at 20 times its rate: all 767 reports, sent from 3.2 s on, were rejected, and in 90 s and 300 s only one dock passed its budget, with 2 contacts under 1.
The check also lowered 72 docks, failed the first cancel of 48, and restored them into a new cluster: in 2,750 s budgets of 7 to 28 held, but the four with `reports` at 6 whose cancel had failed had 7 contacts, as did four with `reports` off in a second run.
With a restart in place of the restore, none of 72 was over its budget in 2,668 s.

**What no server can do.** From 30, these are the least budgets that are sure to be kept in the hour after the change:

| The old arm | Its tries | Least budget |
|---|--:|--:|
| Has one report rejected, on a radio that loses all but the last try | 5 | 6 |
| Also reports in the seconds before its gateway is told | 10 | 11 |
| Goes on, since no server reaches its gateway | 15 | 16 |

Below that no server can help. A device learns nothing without a contact, the one probe may be lost, and the device then makes its five tries under the terms that it holds. Not sending the probe would save one contact, but the sensor could never be read again
unless it reported. Withholding the acknowledgement until the device confirms would spare it no contact, and a dead device's budget could never be lowered; that was not built.
So what was wrong was to show the new budget as if it held. A sensor's state now has `budget_pending` until the old arm has ended, `sensors budget` says so, and the guarantee states these three limits.
`shouldShowABudgetAsPendingUntilEvenTheSmallestIsKept` replaces the expected failure: budgets of 1 to 5 are pending at once, stop being so, and are kept from then on. The burn still counts an edited sensor's reports only from its next probe, since it lowers budgets to 1.

**Tried again.** [The lease on arms](../proof-that-an-arm-ended.md) removed the table's last row: `shouldKeepEveryBudgetThatHasRoomForTheOldArmWhileItsGatewayCannotBeTold` now holds from 11. The first row cannot be removed, since the five tries need nothing from us.
Refusing the lower budget until the arm has ended would make the promise true in words, but leave the device at 30 meanwhile, which is worse for its battery. So this is a known issue again, and
`shouldKeepABudgetThatIsSmallerThanTheTriesOfOneReport` is back, as an expected failure that counts every contact.

**Cost.** After its budget is lowered, an armed sensor goes unread for up to an hour, and again after each probe that fails to end the old arm. From 30 to 29 nothing is added.
A sensor with `reports` and a budget under 29 pays the same once after its arm's origin is lost, as in a restore or an upgrade from a release that kept none. If its gateway cannot arm, no probe ends that, and it pays at each read until its budget is 29 or more.

**Since 0.5.0** no sensor is armed, so this can only concern an arm that an earlier release left. See [retiring arms](../retiring-arms.md). The tests and scripts that armed a sensor are in d74469ca.
