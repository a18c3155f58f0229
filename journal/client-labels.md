# Labels that a client changes

A client relabels rows in two cases: a verification has run out, or a slow answer is overtaken by a later one. Both could give a wrong label in 0.2.0. This file also has two
smaller corrections to what an app is told.

## A verification that runs out

**The problem.** A verified row that ran out became a predicted match if its forecast was sure enough. That looked at the query's `max_age_s`, but not at the kind's, which is the one that
nearly every query uses. So a kept answer about a river was still "predicted" hours later, though the kind trusts a reading for 15 minutes. With a kind's limit of 5 s or less, the server's own last check
of an answer had the same fault. The client had no way to know the limit.

| Option | Verdict |
|---|---|
| A row that runs out is always unchecked | Least code. But a sure row would go from verified to unchecked and, in the next answer, to predicted; and a count would call unchecked every match with under a second left. |
| A member of the answer | Natural in JSON. Both binary forms end with an optional integer that is told by the bytes that are left, so a released client would read a new field as `counted_for_ms`. |
| The client fetches the kind | Another request, a cache, and a limit that can be stale |
| **A response header, `Harbinger-Max-Age`** | The same in all four forms, and old clients ignore it. It costs 25 bytes on HTTP/1.1. |

Without the header, as behind a proxy that drops it, the limit counts as 0 and the row is unchecked. Pages on other origins can read it, since it is exposed by CORS.

## An overtaken answer

**The problem.** To keep `seq` from going back, a client put the later reading into the overtaken row by its id alone. If the sensor had moved in between, the app got a verified match at the old place with
the new place's reading. A change of kind had the same fault, which the report had not noticed: 19 bikes could be shown as 19 µg/m³.

The client now remembers the kind and place with each reading. If they differ, or if `fields` left the place out so that it cannot tell, the row shows no reading and is no longer verified.
Comparing places exactly also withholds a reading after a move of under 10 m. That is rare, and errs on the safe side.

## `reject_below=0`

A sensor under 0.1 was called a predicted match, so that every sensor had one of the second promise's three labels. An app that shows predicted matches then showed the least likely sensors as matches.
They are now `unchecked`, with their probability. The lab's check of labels no longer excuses them.

## `where` in OpenAPI

The file declared a parameter named `where.KEY`. A generated client sent that name as it stands, and found nothing. OpenAPI has no patterns in names. Its `deepObject` style and exploded objects would fit,
but each generator serialises them in its own way, while every generator can send a string. So `where` also takes a JSON object, and the file declares only that.
The literal `where.KEY` is not refused, since `KEY` is a legal name for an attribute.

## An independent check

On a real server, `where={"zone": null}` and `where={"zone": ""}` returned every sensor, since an empty attribute is dropped. An app that fills
the object from a blank field would have shown sensors that it did not ask for. Both are now refused, as `where.zone=` is.

These attempts found nothing: a value with `&`, `=` and an accent, a number for a text, a repeated key, a list, text after the object, both forms
at once, and following `next` from a search with the object. With `reject_below=0`, a sensor that is out of service is unchecked.

With one of three servers killed, four waiting searches stayed complete through a change to their gateway or their kind. With a kind's `max_age_s` of 9,
the JavaScript client called a kept row predicted after 6 s and unchecked after 10 s. Overtaken answers, the Java client and the 410 were only read.
