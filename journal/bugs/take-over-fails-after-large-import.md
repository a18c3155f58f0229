# A take-over stops after a large import behind another gateway

**How it showed.** An independent check of [the fix for a change of gateway](two-budgets-after-change-of-gateway.md) imported over 20,000 sensors behind another gateway before a take-over. The restore stopped halfway, and again when it was rerun, and answers stayed incomplete. 0.5.0 finishes, so the fix caused it.

**Cause.** Gateways are now resumed only after the load, so the limit on sensors that leave a paused gateway counts some that need not wait.

**What is left.** No fix has been tried yet. We kept the first fix, since it keeps a promise, and this fault is loud.

**Test.** `lab/bugs/operating/take_over_fails_after_large_import.py` is expected to fail.
