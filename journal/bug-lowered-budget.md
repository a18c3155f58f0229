# An arm outlived a lowered budget

**How it showed.** Lowered to 4 while an arm was on its way, a dock had 7 contacts in the next hour. Lowered to 1 while armed, it had 2.

**Cause.** Only the arm that was held was ended, and the one on its way was then taken as live. And reports under the old terms were paid for by nobody.

**Fix.** A charge carries the budget that its arm was made for ([the arm's origin](bug-old-gateway-arm-budget.md)). If the budget is lower now, the arm is not live, the gateway is told to drop it within 3 s, the next read replaces it
as soon as the ledger allows, and each report meanwhile is charged to the ledger.

**Test.** `LoweredBudgetTest`, whose two cases fail without the fix.

**Checked.** An independent check ran 12 busy docks for five hours on each of 12 seeds, on a radio that lost up to half, amid changes of budget and gateway, removals, restores, pauses, cuts and restarts. No hour was over the greatest budget in force during it.

**A gap in it.** Burn seed 10500032 showed that a report which could not be taken, as after a removal and a new registration, was paid for by nobody, so a read followed it under a budget of 1. Such a report now empties
the bucket. Only entries of this release make an origin, so older logs apply as they did. `LoweredBudgetTest.shouldPayForAReportThatItCannotUse` failed before that. Nobody else has tried to break it.

**Cost.** One read. Nothing reaches a device without a contact, so reports that it sends in those seconds, and the one that is then rejected, can still exceed a budget of 1 or 2 in that hour.
