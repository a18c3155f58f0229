# After small errors were mended, a read won over a later push

**Found** by an independent check of requests' records, on real servers.

**How it showed.** Two servers of three started 1.5 s ahead, one after the other, and each wall clock was put right at once. With every clock true, a dock pushed 0 during a read, and became a verified match. A push from half a second after a move was acknowledged and dropped.

**Cause.** A server takes back an error of under 2 s at 1 ms a second, so it keeps it for 25 minutes, and such errors add up to a majority. A time counted as [a guess](mended-clocks-drop-push-after-read.md) only from 2 s ahead of the wall clocks.

**Fix, for reads.** A leader whose time is over 0.1 s ahead of its own wall clock now counts it as a guess too. The push then leaves its sensor unchecked.

**Cost.** For that time, a stored sample or a report from up to 2 s after a push that differs leaves its sensor unchecked, and that leader gives gateways no time.

**For moves.** A move is still dated by the time that most servers keep. Dating it by the wall clocks would let in samples from the former place whenever those are the wrong ones.
So a push from up to 2 s after it is not taken. From cluster version 10 it is [refused with the cause](../refusing-pushes-before-a-move.md), and its sensor is unchecked until its next value.

**Tests.** Both cases of `MendedSmallErrorsTest` failed before their fixes.
