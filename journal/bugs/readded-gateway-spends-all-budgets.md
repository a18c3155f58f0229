# Adding a gateway again spends every sensor's budget (open)

**How it showed.** A check of the promises deleted a gateway while a recovery from a minority had it paused, confirmed that the old cluster had stopped, and added that id again. No sensor was read for another 260 s (P61). No answer was wrong.

**Cause.** Deleting a gateway leaves its id in `repairs.shared_gateways`. The new gateway is then taken for a resumed one, which distrusts every ledger.

**A fix that we took back.** 57b4d21c spent the budgets only if the resumed gateway existed already. A deleted one has no sensors, and each that left it had lost its ledger on leaving.
But a ledger refills. An independent check paused a dock and gave it to another gateway, so that its own could be deleted. The old cluster went on reading it there.
An hour later the gateway was added again, and the dock was given back with a full ledger. It had **33 contacts in an hour**. The limit of 30 is a promise, and the 260 s are only a delay.

**What would cure both.** Spend only the ledgers of sensors that are given to such a gateway. The cluster must then remember when it was added again, which is a new stored field.

**Tests.** `ReturningClusterTest` has the 33 contacts, and an expected failure for the delay.
