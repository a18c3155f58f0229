# Adding a gateway again spends every sensor's budget (open)

**How it showed.** The last check of the promises deleted a gateway while a recovery from a minority had it paused, confirmed that the old cluster had stopped, and added that id again. No sensor was read for another 260 s (P61). No answer was wrong.

**Cause.** By the code, deleting a gateway leaves its id in `repairs.shared_gateways`. The new gateway is then taken for a resumed one, which distrusts every ledger.

**Fix.** None was tried, since it was found too late to test one. The confirmation could clear the ids of deleted gateways too.

**Cost.** None.

**Test.** `lab/bugs/budget/readded_gateway_spends_all_budgets.py` is expected to fail.
