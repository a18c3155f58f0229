# `max_age_s` under 5 was not kept

**How it showed.** With `max_age_s=1` a reading of 4 s ago verified or rejected.

**Cause.** Any reading that could verify skipped the test of age.

**Fix.** A reading is fresh only within the search's limit too.

**Test.** `ShortMaxAgeTest` and `ShortMaxAgeRejectionTest` fail without the fix.

**Attack.** An independent check judged about 150,000 sure labels on 12 seeds, with devices that answered at random, moves, splits and restarts. It found nothing, but saw in the code
that a verified row still lasted 5 s. It now ends at the limit.

**Cost.** A sensor rests for 6 s after a read, so such a search often finds it unchecked.
