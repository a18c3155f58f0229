# A standard EventSource never comes back after a restart of the servers behind either proxy recipe

An independent check found it on real processes, and `lab/bugs/clients/event_source_stays_closed.py` shows it.

**Promise:** docs/apps/watches.md: "A browser's own `EventSource` also works ... It reconnects by itself, and then gets a whole new snapshot." P154 (docs/operating/proxies.md): watches work behind the recipes.

**Steps:** one server behind deploy/nginx.conf and deploy/haproxy.cfg. Open an EventSource (that of Node.js 20.18 or later, which follows the WHATWG standard) through each. Stop the server with SIGTERM, start it again, and wait until searches pass through both proxies, and 15 s more.

**Expected:** each gets a second snapshot. Or the page no longer says that it reconnects by itself, without telling the app to open a new one once `readyState` is CLOSED. Got: each retried once, got the proxy's 502 or 503, and is CLOSED for good. A page built on it misses every later alert.

**Cause:** by the standard, any status but 200 ends an EventSource. WatchRoute.open also gives a 503 or a 429 as the status of the reply, as when a server is starting or warming up. The page says nothing of this.

It showed in every run. --control connects without a proxy, and breaks only the connection.

**Fix.** An EventSource tries again after a stream that ends. The server gives it a 429 or a 503 as a 200 with one `end` event, and both recipes give it an empty stream when no server answers.
It is known by the two headers that the standard makes it send. Other callers, and lasting refusals, keep their statuses.

**Options.** `Last-Event-ID` would mark a reconnection exactly, but needs a new `id` line in the stream, and would not cover a page that is opened during the outage.

**Tests.** The two on EventSource in `ProxyTest`.

**Cost.** Another library that sends both headers and no key now gets the `end` event, and the request counts as a 200 in the metrics.
