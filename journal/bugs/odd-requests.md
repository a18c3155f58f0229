# Unusual HTTP requests were mishandled

**How it showed.** `Accept-Encoding: gzip;q=x` carried out a write, and then closed with no reply. HTTP/2 took a header of 9,000 bytes. Only the first
`Transfer-Encoding` or `Content-Encoding` header was read.

**Cause.** The weight was parsed only as the reply was made. HTTP/2's decoder has one limit for the whole head.

**Fix.** The weight is read with the head, and refused with 400. `Heads` has the limits for both versions. Any transfer coding but one `chunked` is
refused, and the connection closed, since nobody knows where that body ends.

**Test.** `LimitsTest`, whose cases for the weight and the heads fail without the fix, and `HttpFrontTest`.

**Attempts to break it.** An independent check sent writes with ten odd headers, and bad lengths over HTTP/2. Each reply agreed with what was done.

**Cost.** None.
