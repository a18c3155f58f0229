# Old figures on the map looked live

**How it showed.** A forecast's age stood still. Health and rate froze while a key was awaited. An answer went on refreshing under a newly typed number. A delayed reply's readings looked young.

**Cause.** `age_s` was shown as it came. Waiting for a key was no failure. Only an entered field counted. Ages counted from the reply's arrival.

**Fix.** Ages count from when the request left, which can overstate them by the search's wait. The strip says "Unknown" whenever it has no current overview, in a hidden tab too. Typing takes the answer down.

**What failed first.** The first attempt passed.

**Test.** Four cases of `page.test.js`, in Chromium; two use a clock of the test's own.

**Attempts to break it.** An independent check paused the page's only server under Chromium. Ages ran on. The strip kept its figures until its request ran out, and said "Unknown" within 9 s; the answer came down within 12 s.

**Cost.** None.
