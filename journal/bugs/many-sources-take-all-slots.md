# The ordinary pushes of 100 sources get apps' look-ups, a quiet source and `/metrics` refused with 429

An independent check found it on real processes, and `lab/bugs/limits/many_sources_take_all_slots.py` shows it. The cause comes from reading the code.

**Promise:** P68 (docs/reference/limits.md: only callers over their share get a 429).

**Steps:** those of one_source_takes_all_slots.py, but the 1,000 connections share 100 push keys, as gateways with a key each would. With --control they share one.

**Expected:** only the busy sources are refused. Got: 429s for callers that have no other request under way.

**Cause:** HandlerSlots.isWithinShare lets any caller that holds under seven slots take the last free one. So 74 busy callers fill all 512, and nothing is left for a caller that holds none.

**Fix.** Any reserve of a fixed size is used up by enough callers. So each caller's first seven requests need no free slot, and those never count against the operator's room. Once callers have 4,096 between them, only the first is assured.
Only the operator makes keys, and each request is still charged its memory.

**Test.** `HandlerSlotsTest`, with 100, 400 and 5,000 busy sources. Each case fails without the fix.

**Cost.** The bound on these requests is 4,096 and one for each key, where it was 512.
