# "Out of service" never aged

**How it showed.** A dock that had reopened stayed rejected at 0 and unread, a day later too, and with `max_age_s=60`.

**Cause.** The device's word was trusted like the operator's, and had no date. It also counted as a miss, so no query would wait for a read.

**Fix.** The word is dated, and is the sensor's evidence: it gives `age_s`, lasts `max_age_s` (5 s with `confidence=1`), and is renewed like a reading. The
date takes the column of the last reading's tick, negated, which is free since that reading no longer verifies. A word with no date, from an earlier
release, a backup or another shard, is as old as the reading before it.

**Test.** `OutOfServiceAgeTest` fails without the fix. `RestoreTest` expected an undated word to reject, and now expects `unchecked` at 0.

**Attack.** An independent check judged about 150,000 sure labels on 12 seeds, with devices that answered at random, moves, splits and restarts. It found nothing.

**Cost.** A listed sensor that is out of service is read once in `max_age_s`, and at most every 15 s where demand pays.
