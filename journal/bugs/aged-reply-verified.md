# A slow reply made an old sample fresh

**How it showed.** A device answered `{"value": 7, "age": 3}` over a radio that took 3.2 s. Searches called it verified up to 7.6 s after the sample.

**Cause.** The age was counted back from the reply's arrival, which put the sample after the request.

**Fix.** An age counts back from the request, and no reply that states one verifies. That includes 0, which in whole seconds can be 999 ms. An age in the body adds to a cache's.

**Test.** `AgedReplyTest`, which fails without the fix. `PayloadsTest` had asserted that `ageMs: 50` is fresh, and that 60 s is 59.8. It now asserts the stricter result of each.

**Checked.** The script that showed it passes on real processes. An independent check tried ages of 0.0004, -1 and null, and none verified.

**Cost.** A device that sends `age: 0` no longer verifies. The tutorial never said that it would.
