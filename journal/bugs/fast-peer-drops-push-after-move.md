# A server with a true clock dated a move by its peer's fast one

**How it showed.** An independent check of the order of readings found it on real servers, with `adb4a9b2:lab/bugs/writes/fast_peer_drops_push_after_move.py`.
Of three servers one was 1.7 s ahead and one dead. A push just after a move was acknowledged and dropped, though both went through the true one.

**Cause.** [An earlier fix](slow-server-drops-push-after-move.md) took the middle of the servers that answered, and the later of two. Wrong clocks need not be a minority of those.

**Fix.** The middle is that of all servers. Those that were not heard may lie on either side, which leaves a range, and a server keeps its last correction while that is in the range.
So a minority never moves a true clock, and a wrong one stays corrected when others die. In a cluster of over five, a server that seems over 100 ms off asks all the others.

**Left.** A server that is up to 2 s off, and has heard no majority of true clocks since it started, dates moves by its own time. That is always so in a pair.

**Test.** Three cases of `MoveUnderSmallErrorTest` with dead servers failed before, and so did the one with seven servers.

**Why no rule mends a pair.** Let one clock be 1.5 s ahead of the other, and a push be dated between their two times for a move. If the slower is true, the push is from the new place, and if the faster is, from the old one.
The messages are the same. So it is for any gap while [the time is a guess](../agreed-time.md). So the push cannot be taken. From cluster version 10 it is [refused with the cause](../refusing-pushes-before-a-move.md), where it was acknowledged as unchanged. Two cases of `MoveUnderSmallErrorTest` show that.
