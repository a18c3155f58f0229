# A proxy's 1xx gave one request another's answer

**How it showed.** After a `102 Processing`, a search for river gauges completed with the answer about bike docks.

**Cause.** `Http1Connection` took the 1xx for the reply, and returned the connection to the pool.

**Fix.** It passes over a 1xx. HTTP/2 already did, since a stream ends only with its last frame.

**What failed first.** The first attempt passed.

**Test.** `InterimReplyTest`.

**Attempts to break it.** An independent check put a proxy before a real cluster. It sent 100, 102, 103 and 199, alone and in series, and with a length, chunking or `Connection: close`. The Java client gave each of 144 searches its own answer. Node's `fetch` fails a request on an unasked 100 or on that close, and gave no wrong one. HTTP/2 was not tried.

**Cost.** None.
