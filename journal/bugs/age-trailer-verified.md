# An age that came after the body was ignored

**How it showed.** An independent check noted that a chunked reply with `Age: 60` as a trailer counts as measured on request, and a test confirmed it.

**Cause.** The gateway read only the headers.

**Fix.** Trailers count as headers do.

**What failed first.** The first attempt passed.

**Test.** `DeviceRadioTest.anAgeCountsInATrailerToo` fails without the fix.

**Checked.** An independent check sent 15 chunked replies through a real gateway and server. None of the 9 with an age, an old date, a cache hit or a warning in a header or trailer was verified, where aa481e6 verified 7. The 6 with a harmless trailer or none were verified.

**Cost.** None.
