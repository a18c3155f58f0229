# With no fault, a client that reads a listing steadily has its connection reset, a fifth of a second into the reply (open)

An independent check found it on real processes, and `lab/bugs/record/steady_reader_is_reset.py` shows it. The cause comes from reading the code.

**Promise:** P28, "outside faults answers are whole 200s (target 99.9%)" (docs/results/scale.md). docs/reference/limits.md (P149) lets an unread answer be reset when its verification runs out, but this reader never stops, and the server may always relabel instead. Steps: 5,000 docks, of which 2,000 can be read. Another app verifies docks in the area, so that some verification is always about to run out. The client lists the area with default parameters, and reads at 2 MB/s in packets of 1,400 bytes, as over a 16 Mbit/s link. Expected: whole answers (one failure is allowed). Got: 18 of 37, 12 of 43 and 9 of 40 were reset, 0.1 to 0.3 s after their first byte. Cause: wire.AnswerEncoder keeps a row verified if it has MARGIN_NANOS (20 ms) left, however fast the reader is. If the socket does not take the last piece at once, Transfer.watchExpiry and ExpiryGuard reset the connection as soon as that one row runs out. --control leaves out the other app and all reads of sensors, so that no row is verified. Seen in every run.

**What was tried.** No fix yet. The script is expected to fail.
