# Searches for groups ended a server by the buffers of their replies

An independent check of the searches found two ways on real processes (`gzipped_groups_stay_on_heap.py` and `groups_with_escapes_fill_heap.py`).

**How it showed.** About sixteen gzipped searches for 10,000 groups, one at a time, ended a server with 600 MB. So did four at once, if the texts were line ends.

**Cause.** All groups were one last piece. Its charge was a guess that left out escapes, which make six bytes of one. Its arrays grew by doubling, and each thread kept its compressor's array until its next answer.
A ranking of 10,000 with a verified first row, a watch's snapshot, an OGC page and the operator's list of sensors were charged by the same kind of guess.

**Fix.**

- Groups up to the first that has a verified match go in ordinary pieces, since nothing in them can expire.
- `EncodedSizes` gives an upper bound for rows and groups, from their real texts. An answer or a watch's event is charged that before it is made.
- A piece that could pass 512 kB gets arrays of its own, made once at their full size (`PieceBuffers`). A thread's arrays therefore never grow large, and the three rules for shrinking them are gone.
- `DeflateBlock` compresses a tail straight into the reply's array, and needs none of that size itself.
- Replies that Jackson writes from users' texts go into pieces that are charged as they are added (`Request.replyWithin`). They used to be in memory up to four times.
- A control character no longer goes through `String.formatted`, which had held a loop for 2 s.

The feed had the opposite fault: a request was charged 6 MB for its whole wait, and held nothing. It is now charged when its shards have lines to give (`WaitingReaderTest`).

**Another option** was to have `Bytes.reserve` charge as it grows. A refusal could then come after the headers, and so only as a reset. With a bound that is known beforehand, it is always a 429.

**Test.** `PieceSizesTest` draws forms, formats, compression and the worst texts and numbers. `RequestTest` covers Jackson's replies. Both scripts now get only 200s.
A server of 600 MB with 10,000 sensors of the worst texts also outlasted 40 requests at once of each form, and 300 of all together, whose readers stalled.

**Cost.** A row is charged about 370 bytes where it was 256, up to one piece. A compressed tail of over 512 kB is charged 2.6 times its bound, so the very largest get a 429 on a small heap.
