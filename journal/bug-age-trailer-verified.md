# An age that came after the body was ignored

**How it showed.** A tester noted that a chunked reply with `Age: 60` as a trailer counts as measured on request, and a test confirmed it.

**Cause.** The gateway read only the headers.

**Fix.** Trailers count as headers do.

**What failed first.** The first attempt passed.

**Test.** `DeviceRadioTest.anAgeCountsInATrailerToo` fails without the fix.

**Checked.** Not yet.

**Cost.** None.
