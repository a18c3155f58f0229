# An arm was forgotten along with `reports`

**How it showed.** 38 contacts in an hour, after going back to before `reports` was set.

**Cause.** A lost ledger counted as armed only if the surviving registration had `reports`.

**Fix.** Every lost ledger counts as armed, so its first read cancels, and pays for what the arm may have saved up. No known debt shrinks.

A ledger can owe 910 s just after a cancel, and 520 s was assumed. A sensor with `reports` now owes 910 s. For the others 520 s is enough now that they count as armed: a cancelled
sensor is like an armed one that keeps silent, whose reads owe at most 520 s, and the cancel is paid for again.

**Test.** `ForgottenArmTest`; both cases fail without the fix.

**Checked.** An independent check ran `RandomDisastersTest` ([seeds](../recovery-as-a-state.md#seeds)), which turns `reports` on and off around recoveries, and counts contacts, as `RandomRestoresTest` does over whole hours. None passed its budget.

**Cost.** After a recovery or a restore the second read of every sensor waits 650 s in place of 130 s, and so does that of each sensor that is registered later. Entries of older logs are applied as before.
