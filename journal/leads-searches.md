# Leads on searches, watches, clients and proxies

Independent checks of 0.3.0 left these suspicions without a script. This is what became of each.

## Reproduced and fixed

| Lead | Account |
|---|---|
| A split's empty half ignores its kind's deletion. | [empty-half-is-not-retired](bugs/empty-half-is-not-retired.md) |
| A blind watch says that a moved sensor left. | [watch-says-left-while-blind](bugs/watch-says-left-while-blind.md) |
| Counts are incomplete beside many moves. | [count-incomplete-beside-moves](bugs/count-incomplete-beside-moves.md) |
| One unsaved push turns its neighbours unchecked. | [push-blinds-whole-car-park](bugs/push-blinds-whole-car-park.md) |
| Statuses go by ticks. | [late-ticks-delay-status](bugs/late-ticks-delay-status.md) |
| An overtaken watch alerts twice. | [watch-repeats-overtaken-reading](bugs/watch-repeats-overtaken-reading.md) |
| Three faults of the Java client | [A late cancel](bugs/cancel-closes-next-request.md), [a name's addresses](bugs/only-first-address-tried.md) and [one sensor's readings](bugs/one-sensors-readings-too-large.md) |
| Incomplete rows have no estimates. | [incomplete-rows-lack-estimates](bugs/incomplete-rows-lack-estimates.md) |
| HAProxy stays with a frozen server. | [haproxy-keeps-watch-on-frozen-server](bugs/haproxy-keeps-watch-on-frozen-server.md). We took this from the recipe, without waiting the ten minutes. |
| The JavaScript client takes a `timeoutMs` of null. | [js-option-no-number](bugs/js-option-no-number.md) |
| `/ogc?f=json` gets a 400. | Every OGC path now takes `f`, as `OgcTest.theFormatMayBeNamed` checks. |

## Run, and held

- **Many polygons on a cluster.** With [the tree of boxes](bugs/many-polygons-never-answered.md), three real servers answered the 1,900 plots whole in 2.3 s.
- **Shapes from GDAL.** Altitudes with measures, bounding boxes and curves are taken. Another datum, and lines that do not join, get a message that says so. [Empty parts](bugs/shape-with-empty-part.md) needed a fix.
  A collection with an empty point is refused, because GDAL itself saves it with no geometries.

## Left as they are

- **An incomplete answer shows a moved sensor at its old place.** One run had 5 such of 100. No current replica knows their new places, so the only cure is to drop all unconfirmed rows. They are unchecked, inside `missing`, and the guarantees say that moves may be lacking there.
  In `top` it can also happen when the new shard is current. A second round could settle that, and we did not try it.
- **A client that closes its sending side gets no reply.** To a server that looks the same as a client that has left, and it relies on that sign to drop a write whose sender has given up. Not run again.
- **A `PUT` with no `gateway` takes the gateway away.** By the code that is so, and it is the only way to do it. The manual now says so.
- **A 503 for a revoked key, and a 404 for an old ticket's `PATCH` of a removed sensor.** By the code, the first comes from a server whose metadata is stalled, which cannot know of the revocation. The second is true, and changes nothing. Not run.
- **A long cursor exceeds nginx's line.** The recipe already allows 32 kB. Not run.

## Not run

- The one `top` of a whole day's replay that left out a match. Its seed no longer repeats on this code. [A thousand seeds](one-order-for-top.md) hold the present rule.
- Searches that fail beside a bulk load, new servers or a roll.
- One slow shard blinds the watches that share its search, though they say so. A stalled or vanished watcher keeps its place until its socket fills or TCP gives up.
- A small page that is reset when the server is held up before its write.
