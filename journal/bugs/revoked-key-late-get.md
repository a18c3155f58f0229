# A revoked key could still search with a GET that ended late

**How it showed.** An independent check of the fixes to limits found it (`lab/bugs/limits/revoked_key_searches_with_late_get.py`).

**Cause.** [The fix for late bodies](revoked-key-late-body.md) judged a caller again only on routes that take one. A GET can be chunked too, or leave its HTTP/2 stream open.

**Fix.** Every request that does not end with its head is judged again once it is whole. A first try judged all requests twice, and `HeadCacheTest` caught that extra work.

**Test.** `RevocationTest.shouldRefuseABodyThatFollowsItsKeysRevocation`, with GET.
