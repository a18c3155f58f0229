# Two slow listings were both refused

**How it showed.** An independent check of [the fix for wide searches](wide-searches-end-late.md) sent two listings of 11 s each to one idle loop. Both got a 429, where 0.5.0 answers both. So that fix had caused it.

**Cause.** The oldest job was given up at 8 s if any other had been refused in its life, even when none was left to make room for.

**Fix.** It is given up only after more than four refusals. We first gave it up only while others still waited, but `WideJobsTest` showed that an overload then ends with a very late answer. The second listing is still refused, since it cannot end in time.

**Test.** `LongJobsTest`.
