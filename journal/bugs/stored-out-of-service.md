# An old "out of service" was dated as new

**How it showed.** From reading the fix of [out-of-service-never-expires](out-of-service-never-expires.md). `{"is_renting": false, "last_reported": YESTERDAY}` rejected a dock with `age_s` 0, under any `max_age_s`.
So did a report that its gateway had held for 20 minutes while the servers were down.

**Cause.** The word was dated by its probe or its delivery. The reference gateway dropped the reply's times, the relay aged only crossings with a value, and applying ignored an answer's age.

**Fix.** The word carries `age_ms` like a stored reading, and is dated back by it. One that calls itself stale, or whose time cannot be read, counts as ten years old.

**Test.** `StoredOutOfServiceTest` and `PayloadsTest.aStoredWordThatADeviceIsOutOfServiceKeepsItsAge`, which fail without the fix.

**Checked.** An independent check gave the gateway's parser 14 such words, each with and without 90 s in a cache: ages that were zero, negative, huge or text, and times that were null, unreadable, a day old or a day ahead.
None passed for newer than it was. It did not try the relay's or the servers' part.

**Cost.** A dock whose word is older than `max_age_s` is `unchecked` at 0, and is retried like a silent one.
