# After a change of a kind's max_age_s has its 200, /estimate goes by the old limit for up to a second

An independent check found it on real processes, and `adb4a9b2:lab/bugs/writes/estimate_keeps_old_max_age.py` shows it.

**Promise:** P80 (docs/reference/write-order.md: a change to a kind gets its 200 once every shard uses it), and P31 (`doubt` is given where a search would distrust the forecast).

Steps, with no fault: a dock's reading is 100 s old. Set max_age_s to 10 and 3,600 in turn, and after each 200 ask for its estimate.

**Expected:** `doubt: old-evidence` with 10, and no doubt with 3,600. Got: the answer for the limit before.

**Cause:** Estimates.make reads the replica's EvidenceAge. A search sets its limit from the metadata first (LocalParts). For an estimate only ShardUpkeep.run does, once a second.

**How often:** in every run, in a quarter to a half of the estimates. --control waits 3 s after each 200.

**Fix.** Two checks found one bug. [The other account](estimate-goes-by-old-max-age.md) has the fix and its test.
