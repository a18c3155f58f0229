# A replaced token took a cluster that had just been upgraded

**How it showed.** An independent check of the fixes found it (`lab/bugs/recovery/replaced_token_takes_upgraded_cluster.py`). A server missed a new token and then finalizing. A recovery on it with the old token made the healthy majority set its data aside. No release had this.

**Cause.** [A fix for such survivors](recovery-after-missed-finalize.md) looked only for tokens that were replaced after finalizing. We had seen that gap, and wrongly accepted it because 0.3.0 has it too.

**Fix.** That fix was undone.

**Test.** `MissedFinalizingTest.shouldDiscardNothingIfTheTokenHasBeenReplacedSince`, in both orders.
