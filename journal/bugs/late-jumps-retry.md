# Three lost packets left a sensor unread for an hour

**How it showed.** A healthy monitor was unread for 3,327 s, where its kind allows 1,800.

**Cause.** After a third miss the next try came up to a whole `max_age_s` later. And three tries empty the bucket, so a fourth cannot come sooner than 130 s after the first.

**Fix.** A listed sensor is tried again after 30 s, 2 minutes and 8 minutes, and renewals begin 80 s early, not 20. Those tries left fewer sensors due when an outage
ended, which failed `PlannerTest`; so once several have returned together, the rest wait 15 minutes at most, less as more return.

**Test.** `SilentRetryTest` fails without the fix.

**Checked.** An independent check listed 45 gauges every minute for eight hours, and lost runs of packets. The oldest evidence was 844 s after two losses, 946 s after three, 1,117 s after four and 1,404 s after five, where the kind allows 900.

**Cost.** Up to three more tries in each outage. Renewals rise by 7% for rivers, and under 1% for bays.

## A second cause: the forecast took the jump back

Among 900 jumps on `day-independent`, one dock was wrong for 5,613 s, where 3,660 are allowed. No packet was to blame: it was read 152 s after its jump, and every 12 to 15 minutes from then on.
Most jumps are spikes, so the forecast expects the sensor to be back soon. Where little demand rests on it, the forecast can turn against the last reading before another is worth its price.

**Fix.** `Jumps` follows a sensor that crossed an asked edge against a forecast of under 5%. While it is listed, it is read whenever the chance that its reading still holds falls under 0.7, until it crosses again.
With a threshold of 10% the same jumps had none late, and docks made 1% more contacts for 2% fewer errors. Air's contacts did not change. Only the leader knows which sensors are followed, so a new one starts afresh.

**A wrong turn.** Our first runs showed 16 late docks in 150. The quick harness's rows carry no time of reading, so the scorer took every unchecked row as not having noticed.

**Test.** `JumpsTest` fails without the fix.
