# Pushes under the operator's token crowded out `status`

**How it showed.** An independent check of the fixes to limits found it (`lab/bugs/limits/token_pushes_lock_out_operator.py`). No release had it.

**Cause.** [Giving the reserve by caller](one-source-takes-all-slots.md) let the token take all 1,024 slots on any route. The tests had been changed with that fix so that their last step checked nothing.

**Fix.** The last 256 slots are for the operator's own routes.

**Test.** `requestsUnderWayLeaveRoomForKeysAndTheOperator`, in `HeldBytesTest` and `HeldUpLimitsTest`.
