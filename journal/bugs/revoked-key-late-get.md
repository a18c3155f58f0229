# A revoked key could still search with a GET that ended late

**How it showed.** An independent check of the fixes to limits found it (`lab/bugs/limits/revoked_key_searches_with_late_get.py`).

**Cause.** [The fix for late bodies](revoked-key-late-body.md) judged a caller again only on routes that take one. A GET can be chunked too, or leave its HTTP/2 stream open.

**Fix.** Every request is judged again once it is whole. That costs a second look-up of the key for each search; it was not timed.

**Test.** `RevocationTest.shouldRefuseABodyThatFollowsItsKeysRevocation`, with GET.
