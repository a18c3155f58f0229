# The ordinary pushes of 400 sources take all the memory for requests, and get a quiet app and `/metrics` refused with 429 (open)

An independent check found it on real processes, and `lab/bugs/limits/many_sources_take_all_memory.py` shows it. The cause comes from reading the code.

**Promise:** P68 (only callers over their share get a 429).

**Steps:** those of many_sources_take_all_slots.py, on a heap of 256 MB, with 400 keys and 300 readings in each push. With --control the connections share one key.

**Expected:** only the busy sources are refused. Got: 429s for callers that have no other request under way.

Likely cause: in ByteBudget each caller's share is of what the others leave, so enough callers use it all up. HandlerSlots now assures each caller of a few slots, but nothing assures it of the memory for them.

**What was tried.** No fix yet. The script is expected to fail.
