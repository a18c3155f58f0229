# `top` without a circle dropped sensors with no evidence

**How it showed.** Five sensors that were never read gave five unchecked rows in a circle, and none in a box.

**Cause.** The scope was cut to the few with the highest probability above 0. That also dropped old evidence, and a verified reading with a low
forecast.

**Fix.** If the likeliest hold too few matches, the scope keeps every sensor, in order of probability and with the unknown last. The planner still
studies only the likeliest.

**Test.** `TopWithoutCircleTest` and `BruteForceTest`; both fail without the fix.

**Attempts to break it.** An independent check ran `BruteForceTest` on other seeds. It held.

**Cost.** Such a search sorts its whole scope, as one of a circle does.
