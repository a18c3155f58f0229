# A step of the wall clock ended the JavaScript client's failover

**How it showed.** An independent check read it from the code, and another then showed it on real servers. If the wall clock stepped back by 100 ms, or ahead by a minute, while the first server failed, the search failed though the second was well.

**Cause.** The time limit ran on the clock that ends verifications. That clock leaps ahead at any step, on purpose, since a step may hide a sleep.

**Fix.** The time limit and the pauses run on `performance.now()`. Verifications keep their clock.

**What failed first.** The first attempt passed.

**Test.** Both cases of "goes on to the next server though the wall clock steps" in `client.test.js` fail without the fix. The check's script passes on three real servers.

**Checked.** An independent check ran the report's script on three real servers with 1bc00374, the first of them paused. All eight searches were complete within 1.7 s, six of them across a step of 50 ms or 10 s.

**Cost.** A search that is under way as a device falls asleep may use the rest of its time after it wakes.
