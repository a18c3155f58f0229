# Three lost packets left a sensor unread for an hour

**How it showed.** A healthy monitor was unread for 3,327 s, where its kind allows 1,800.

**Cause.** After a third miss the next try came up to a whole `max_age_s` later. And three tries empty the bucket, so a fourth cannot come sooner than 130 s after the first.

**Fix.** A listed sensor is tried again after 30 s, 2 minutes and 8 minutes, and renewals begin 80 s early, not 20. Those tries left fewer sensors due when an outage
ended, which failed `PlannerTest`; so once several have returned together, the rest wait 15 minutes at most, less as more return.

**Test.** `SilentRetryTest` fails without the fix.

**Checked.** An independent check listed 45 gauges every minute for eight hours, and lost runs of packets. The oldest evidence was 844 s after two losses, 946 s after three, 1,117 s after four and 1,404 s after five, where the kind allows 900.

**Cost.** Up to three more tries in each outage. Renewals rise by 7% for rivers, and under 1% for bays.
