# A sensor with a small budget went unread

**How it showed.** With `reads_per_hour` under 30, a listed gauge was unread for four to eight hours.

**Cause.** Its bucket was measured against 3, which only a budget of 30 holds, so it always paid a surcharge that no renewal could meet.

**Fix.** A bucket is measured against its own size.

**Test.** `SmallBudgetRenewalTest` fails without the fix.

**Checked.** An independent check listed 45 gauges every minute for eight hours, with each budget from 1 to 30. From 5 up no evidence was older than 830 s. Below that it was as old as the ledger requires.

**Cost.** None.
