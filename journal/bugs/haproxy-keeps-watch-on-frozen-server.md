# HAProxy kept searches and watches on a frozen server for ten minutes

**How it showed.** An independent check read it from the recipe.

**Cause.** One timeout served all requests, and a forced recovery needs ten minutes.

**Fix.** Searches and watches get 20 s between bytes. Closing a server's sessions when its check fails would also cut the writes that a stopping server is finishing.

**Test.** `ProxyTest.haproxyGivesUpASearchOrAWatchOnAFrozenServer`.
