# A client that read a large `top` steadily at 300 kB/s was reset every time

**Found by** an independent check of the clients. `lab/bugs/record/steady_reader_of_top_is_reset.py` shows it. It broke P28: outside faults, answers are whole.

**Cause.** A `top` is in rank order, so all from its first verified row on is one last piece, here 760 kB. It was made before any wait had shown the reader's pace. [The first fix](steady-reader-is-reset.md) then assumed 4 Mbit/s, for at most a second.
A listing in which nearly all rows are verified had the same fault.

**Fix.** A pace shows only once the buffers on the way are full. So a last piece that can expire, and does not fit the socket, is put off until 288 kB have been sent. White space makes up what the rows before it lack.
The piece is then made anew for the pace that was seen. A slow reader gets the whole answer, with fewer verified rows or none.

| Other option | Why not |
|---|---|
| Assume a slower reader | Any slower one is still reset. For 300 kB/s, every fast client would lose the verifications that have under about 2 s left. |
| Remember a caller's pace after a reset | The first answer is still lost, and one key serves many links. |
| Send the verified rows last | Programs rely on the rank order. |

**Test.** `SlowReaderOfTopTest`. Three of its five paces fail without the fix. The script went from 8 resets of 8 to none.

**Left.** Binary formats have no place for padding, and gzip shrinks it to nothing. Their answers are several times smaller, so few pass 256 kB. For those that do, 4 Mbit/s is still assumed.
A new kind of frame would break released clients. Empty blocks in the gzip stream might do, and have not been tried. `aVerySlowReaderOfBinaryRowsHasItsAnswer` is expected to fail.

**Cost.** Such an answer has up to 288 kB more bytes, and its last piece is encoded twice. On a distant link the padding takes a few round trips. Neither was timed.

**Tests whose set-up changed.** Two tests in `HeldTailTest` and one in `LimitsTest` stop a reader once the last piece is made, and took the reply's first bytes as the sign of that. With the padding their readers stopped too early, and they failed.
They now read past it (`Padding`), with a receive buffer fixed at its first size. Their answers, waits and assertions are the same. They still fail when the guards that they test are taken out.
