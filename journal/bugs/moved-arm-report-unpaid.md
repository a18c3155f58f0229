# An old arm's report was paid by nobody once its sensor was in another shard

**How it showed.** Found by the promise check, on real servers, seed 6204. A sensor that was moved and lowered to 1 read an hour reported, and was read 88 s later. In a reproduction, 9 of 11 docks that had moved far were read again within minutes, and none of 27 others.

**Cause.** An arm is filed under the kind and cell at which it was sent, so its report went to the former shard, which has no ledger for it.

**Fix.** The new shard's leader already tells the gateway to drop the arm, in a request with its watch. The relay now files the arm under that watch, so the new shard hears the report and pays for it. No message or log entry changed.
Paying an hour on arrival, as the finder suggested, would only move the hour: the arm could still report just before the delayed probe.

**Test.** `LoweredBudgetTest.shouldPayForAReportAfterAMoveToAnotherShard`, which fails without the fix.

**Checked.** An independent check ran the reproduction once more, on three real servers. None of the 6 docks that had moved far and reported was read in the 40 s after it was resumed, and none of 21 others.

**Left.** A report in the seconds before the drop still goes to the former shard, and counts among [the tries that nobody hears](lowered-budget.md). So do all of them behind a gateway that is not built on `Relay` and lacks the new rule.

**Cost.** None.
