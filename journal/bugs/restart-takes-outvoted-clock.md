# A server that restarted took the time of an outvoted clock

**How it showed.** An independent check of requests' records found it on real servers, with `lab/bugs/recovery/restart_takes_outvoted_clock.py`.
Of three servers one was 120 s ahead, one was dead, and the true one restarted. The two swapped times. Reads were dated 120 s ahead, so the pushes of the next two minutes were acknowledged and dropped.

**Cause.** The restart forgot which time had had the majority. The fast server knew, but told only its own time. With nothing confirmed, the latest won.

**Fix.** A server also tells the confirmed time that it goes by, and saves whether its clock was upheld or outvoted. See [the rule](../agreed-time.md).

**Test.** `MinorityOfWrongClocksTest.shouldNeverGoByAnOutvotedClockWhicheverServersDieOrRestart` failed on 11 of its 15 seeds before.
