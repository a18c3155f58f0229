# A slow server dated a move ahead of every clock after the others had paused

**Found by** an independent check of requests' records, with `adb4a9b2:lab/bugs/writes/slow_server_dates_move_ahead_after_pause.py`.

**How it showed.** One server of three was 1.5 s behind, and the others paused for 0.4 s. A push just after a move through the slow one was acknowledged and dropped.

**Cause.** [It corrects a move's date](slow-server-drops-push-after-move.md) by the most that the others may be ahead. Only their last answers counted, so that included the pause.

**Fix.** An answer keeps the bounds of the one before, widened by drift, unless it contradicts them. Taking the least that the others may be ahead would let pushes from the former place count.

**Cost.** A small step of another server's time that a slow answer can hide shows only in the next quick one.

**Test.** `MoveUnderSmallErrorTest.shouldNotDateAMoveAheadByTheDelayOfOthersAnswers`.
