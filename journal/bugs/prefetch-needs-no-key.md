# A page on another site could search by having a link fetched ahead

**How it showed.** In Chromium 156, a foreign page's speculation rules, `prefetch` or `prerender`, got 200 from a search at a loopback address, with no key and no click.
The browser sent none to a name over plain HTTP. It should send them over HTTPS, which was not tried.

**Cause.** Such a request says `Sec-Fetch-Site: none` and `Sec-Fetch-Dest: document`, as a typed address does. [The rule](origin-rule.md) took it for a person's.

**Fix.** A request with `Sec-Purpose` is no person's.

**Test.** `OriginsTest.whatAPageHasFetchedAheadIsNoPersonsRequest`, with the headers that the browser sent; both cases fail without the fix. In Chromium both ways now get 401, and a click on
the same link then gets 200.

**Attempts to break it.** An independent check tried a `link` to prefetch and to preload, both kinds of speculation rule, and a prefetch through a redirect, in Chromium. Each got 401, and a click 200.

**Cost.** A link to the API is fetched when it is followed, and not before, also on a named site.
