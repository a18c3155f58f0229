# The feed gateway ignores a Retry-After that is a date

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/gbfs-retry-after-date.py` shows it. The cause comes from reading the code.

**Page:** docs/sensors/gbfs.md: after a failure it tries again "when the publisher's Retry-After says". RFC 9110 allows seconds or a date.

**Steps:** A feed with a ttl of 1 s answers 429, with a Retry-After date ten minutes ahead.

**Expected:** No further request in the next 12 s.

**Got:** One each second.

**Cause:** FeedClient.retryAfter reads only digits.

**Fix.** A date is read too, and counts from the reply's own `Date`. The header now also holds for `station_information`, even when a new station appears.

**Test.** `GbfsFeedTest.aNewStationDoesNotCutShortARetryAfterThatIsADate`.
