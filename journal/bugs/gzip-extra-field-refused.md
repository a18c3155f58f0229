# A sound gzip file was called damaged

**How it showed.** An independent check, on a real server, had a file refused whose gzip header has an extra field that is not made of subfields. `gzip` and aa481e6 read it.
[The fix to joined files](joined-gzip-loads-in-part.md) had caused it, and it was never released.

**Cause.** Commons Compress parses that field, and cannot be told not to.

**Fix.** Import unzips with Java's own reader again. `WholeGzip` then requires that the last part ends where the file does, which is all that the library was there for. The library is gone.

**What failed first.** The first attempt passed.

**Test.** Two cases of `JoinedGzipTest.aHeaderMayHaveAnyExtraField` fail without the fix. `aPartMayStartAnywhere` guards the arithmetic at the end of a buffer.

**Checked.** An independent check imported 11 gzipped files into a real server with 1bc00374. Three sound ones loaded: two with such a field, and one of 3,001 parts. Six with a cut second part, and two with bytes after the last part, changed nothing.

**Cost.** None.
