# Adding a gateway again spent every sensor's budget

**How it showed.** The last check of the promises deleted a gateway while a recovery from a minority had it paused, confirmed that the old cluster had stopped, and added that id again. No sensor was read for another 260 s (P61). No answer was wrong.

**Cause.** By the code, deleting a gateway leaves its id in `repairs.shared_gateways`. The new gateway is then taken for a resumed one, which distrusts every ledger.

**Fix.** Budgets count as spent only if a resumed gateway exists already. A deleted one has no sensors. Its id stays in the list, so it must still answer before it is added.

**A wrong guess.** We first thought that the pause was needed, for a sensor that is removed, read by the old cluster meanwhile, and registered again. The test that we wrote to show that passed without the pause, since such a sensor's tombstone has lost its ledger.

**Test.** `ReturningClusterTest` has both cases.
