# A report that waited through a leader's suspend was dated too young

**How it showed.** The checker's new rule on `age_s`, in burn seeds 4 and 12. Just after every server had been suspended, a dock was a `predicted-match` with `age_s` 10, and its last word was a report of 65 s before.

**Cause.** A leader finds how long a gateway's message has waited by comparing the gateway's clock in it with its own monotonic clock, which stands still in a suspend. Messages that came while the
leader's time was in doubt were dropped, which hid most cases, but not one that arrived a moment later. The fix of `late-report-too-young` had covered only a pause.

**Fix.** `Transit` goes by civil time, which follows a suspend and ignores a jump of the wall clock.

**Its twin.** Seeds 7300004 and 7300028 then showed a suspended gateway whose radio passed a report on up to 8 s after waking. A relay added the stall only to reports of its first 2 s. It now does for 12 s, which covers the slowest radio.

**Test.** `GatewayFaultsTest.shouldNotDateAReportByWhenASuspendedServerReadIt`, which gave 12 s for 33 before the fix. `RelayArmsTest` for the twin, which failed before its fix.

**Checked.** An independent check made 10,000 searches of 20 docks, half of them armed, on three servers and four seeds, through about 160 suspends of 1 s to 4,000 s with a report in each, and restarts with wrong clocks.
No sure label was past `max_age_s`. Some ages were about 2.5 s too young, which was not traced.

**Cost.** For 12 s after a gateway's stall, new reports count as older by its length. If civil time steps ahead to agree with the other servers', reports count as older until the gateway next answers a request, about 2 s later.
