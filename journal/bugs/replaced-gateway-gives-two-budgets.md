# A gateway on a new machine under its old id gives two budgets

**How it showed.** An independent check of [the fix for a change of gateway](two-budgets-after-change-of-gateway.md) started a gateway at a new address under its old id, and resumed it, while the replaced cluster and the old gateway ran. A sensor had 8 contacts in 391 s, where 6 are allowed.

**Cause.** By reading, an answer from the new address counts as proof that the gateway has left the old cluster. `StraySensors` notes only a change of id.

**What is left.** No fix has been tried yet. A change of address should count as a change of gateway.

**Test.** `lab/bugs/operating/replaced_gateway_gives_two_budgets.py` is expected to fail.
