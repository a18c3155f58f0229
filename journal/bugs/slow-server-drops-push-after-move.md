# A push just after a move was lost if one server's clock was a little off

**How it showed.** An independent check of requests' records found it on real servers, with `adb4a9b2:lab/bugs/recovery/slow_server_drops_push_after_move.py`.
One server of three was 1.5 s behind. A push through it, 0.3 s after its sensor had moved, was acknowledged and dropped.

**Cause.** A push is dated no later than its arrival, and a move by the server that takes it. Clocks within 2 s count as one time, so nothing corrected either, and the push seemed to be from the former place.
A move through a fast server lost the push in the same way. One through a slow server let a push from the former place count.

**Fix.** Both dates are taken from the middle of the servers' times (`ServerClock.middleMillis`), which a minority cannot move.
Allowing 2 s at every move was the other option. With true clocks it would have taken readings from the former place.

**Test.** `MoveUnderSmallErrorTest` moves and pushes through each pair of servers, with one clock ahead or behind. Its first two cases failed before.
