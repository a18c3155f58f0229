# Getting past a cache that gives no sign

## The problem

nginx's `proxy_cache` ignores `Cache-Control: no-cache`, adds no `Age` and writes a new `Date`. With 0.5.0, a dock behind it verified 12 bikes 12 s after it had emptied, and the device was never asked. That breaks the first promise, and [the earlier answer](what-may-verify.md) was to state it as a limit.

## Options

| Option | Verdict |
|---|---|
| A header that makes the cache ask | Stock nginx heeds none in a request. |
| A new query on every read of every declared device | Not built. A small device may compare the whole target, and a signed URL allows no more parameters. Those fleets would stop at an upgrade, though most have no proxy. |
| The same, falling back to no query after a refusal | Not built. It costs every strict device a read at each start, and the fallback is the very hole. |
| Ask twice, or ask the proxy something else first | To a device with no proxy, that is a contact which no ledger saw. |
| **A new query, once a reply from that host and port has shown a proxy** | Chosen. The cache is hidden, but nginx is not: it puts its own name in `Server`. |

The reply that first shows the proxy may itself be stored, so it is not used. A proxy that reports hits and misses needs no query, which is also the way out for a device that refuses one.

We thought that CoAP needs no such care, [wrongly](bugs/contiki-refuses-request-tag.md), since a device must ignore an elective option that it does not know, and a proxy must put it in its key. So every read of a declared device has a random Request-Tag.
The lab's own stand-in device cannot parse an option with so high a number, and real firmware may be no better. The tag therefore ends in two bytes of 0xFF, at which such a parser stops.

## Result

With Debian's nginx, `proxy_cache_valid 200 10m` and real processes, the first read was lost, and the dock verified 7 s after the first search. After it had emptied, the next read reached the device and gave 0. `HiddenCachesTest` and `CoapLinkTest.aProxysCacheCannotAnswerForADeclaredDevice` cover both protocols. The CoAP proxy in that test is a model of the RFC, and no real one was tried.

## What it costs

- Each host and port behind such a proxy loses a read after each start of the gateway, and so does every read that is under way beside that one.
- A device behind nginx that refuses any query gives no reading until the operator adds a header, even if nothing is cached.
- The proxy stores each reply under a key that is never used again, until its own limits remove it.
- A CoAP request has 11 more bytes.

## Left

A cache that passes on the device's own `Server` header and adds no `Via` sends the same bytes as the device, so no rule on replies can find it. `HiddenCachesTest.aCacheThatPassesOnTheDevicesOwnHeadersVerifiesNothing` shows that, and is expected to fail.
A cache with `proxy_cache_key $uri` answers the new query from its store. Only a device that echoed the query could defeat both. An undeclared device gets no query, so a hidden cache still makes its old value look new to the forecast.
