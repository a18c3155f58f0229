# One source took every slot

**Found by** an independent check of 0.3.0 on real servers: `lab/bugs/limits/one_source_takes_all_slots.py`.

**How it showed.** While one key pushed on 1,000 connections, about 60% of other callers' requests got a 429, the operator's too.

**Cause.** The operator's half of the slots went by the route and not by the caller. The other half had no share for each key.

**Fix.** `HandlerSlots` goes by the caller. A key may have seven eighths of what the others leave, as with memory. A push whose client has left also keeps its slot until its batch has left the shards' queues, which were otherwise unbounded.

**Test.** `requestsUnderWayLeaveRoomForKeysAndTheOperator`, in `HeldBytesTest` and `HeldUpLimitsTest`.

**Cost.** A lone key has 448 such requests under way, and not 512.
