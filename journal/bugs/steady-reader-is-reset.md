# With no fault, a client that reads a listing steadily has its connection reset, a fifth of a second into the reply

An independent check found it on real processes, and `lab/bugs/record/steady_reader_is_reset.py` shows it. The cause comes from reading the code.

**Promise:** P28, "outside faults answers are whole 200s (target 99.9%)" (docs/results/scale.md). docs/reference/limits.md (P149) lets an unread answer be reset when its verification runs out, but this reader never stops, and the server may always relabel instead. Steps: 5,000 docks, of which 2,000 can be read. Another app verifies docks in the area, so that some verification is always about to run out. The client lists the area with default parameters, and reads at 2 MB/s in packets of 1,400 bytes, as over a 16 Mbit/s link. Expected: whole answers (one failure is allowed). Got: 18 of 37, 12 of 43 and 9 of 40 were reset, 0.1 to 0.3 s after their first byte. Cause: wire.AnswerEncoder keeps a row verified if it has MARGIN_NANOS (20 ms) left, however fast the reader is. If the socket does not take the last piece at once, Transfer.watchExpiry and ExpiryGuard reset the connection as soon as that one row runs out. --control leaves out the other app and all reads of sensors, so that no row is verified. Seen in every run.

**Fix.** A row stays verified only if it will outlast the sending of the answer's last piece. `ReaderPace` estimates that time, in both versions of HTTP.

- If the reader has made the reply wait, the longest wait for one piece gives its pace. The estimate is 1.5 times what the last piece and a full socket take at that pace.
- While the earlier pieces go, the socket holds little (`TCP_NOTSENT_LOWAT`). So a slow link shows early, and about 256 kB of the last piece leave at once.
- For what does not fit, a reader that has shown nothing is taken to read 4 Mbit/s, for at most a second.

The reset stays as the guard of promise 1.

| Other option | Why not |
|---|---|
| One larger margin for all | Every small answer on a fast link would lose verified rows. |
| Judge each piece of verified rows as it leaves | A row could then be over 5 s old when the response ends, which weakens the promise. |
| A larger socket for the last piece | Linux's default limit is about the size that it has. |

**Test.** `SteadyReaderTest`, whose server's clock moves only as the reader reads. The script now gets 33 whole answers of 33.

A reader that was slower than assumed was still reset when the last piece was nearly all of the answer. [That is fixed for plain JSON](steady-reader-of-top-is-reset.md).

**What no fix can cover.** A reader that slows down during the last piece is reset. Take two readers that behave alike until a row is written as verified, after which one slows down. The server sends both the same label, and cannot take it back.
Ending the slow one's answer late would break promise 1. So the only way to spare it is to verify nothing in an answer that the socket cannot take at once, for every reader, and even then the kernel may have no room.
`SlowReaderOfTopTest.aReaderThatSlowsDownInTheLastPieceHasItsAnswer` is expected to fail.

**Cost.** A slow reader gets fewer verified rows. So does a fast one whose last piece is over 256 kB, or over its HTTP/2 window: it loses those with 0.25 to 1 s left.
Answers of 1,150 to 2,500 rows that have a verified one now go in several pieces. That was not timed.
