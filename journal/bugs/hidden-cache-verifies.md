# A cache that gave no sign verified an old value

**Found by.** An independent check of the gateway. It had been stated as a limit.

**How it showed.** Behind stock nginx, a dock that had emptied was a verified match with 12 bikes.

**Cause.** nginx ignores `no-cache`, and its reply shows no age.

**Fix.** A declared device behind a proxy is asked with a query, or a CoAP option, that no cache has seen. [The decision](../hidden-caches.md) has the options and what is left: a cache that hides its name, or ignores the query.

**Test.** `HiddenCachesTest`, whose last case is expected to fail.

**Cost.** One read for each such host and port after each start of the gateway.

**An independent check of the fix** put nginx before an API that answers with `Age: 0` or `X-Cache: MISS`. nginx stored that header and replayed it, and we took it for nginx's own word. Behind a named proxy the query is now always added, and such a header counts only for a device that has refused the query (`HiddenCachesTest.aMissThatTheProxyHasStoredVouchesForNothing`). That last case can still verify an old value.

**A check of that second fix** showed that one passing 429 counted as such a refusal, for good. Statuses that ask for another try no longer do (`HiddenCachesTest.anErrorThatPassesIsNoRefusalOfTheQuery`). A passing 404 still does.
