# GIS tools, generated clients and the map

## The problem

Tried as a new user would, 0.2.0 failed three kinds of user. GDAL read 4,136 of 5,844 rows from a GeoJSON search and said nothing, since it does not follow our `next`.
A Python client made by openapi-generator failed on GeoJSON and on every bulk call. The map page could ask only about now, in a circle.

## OGC API - Features

A layer must read no sensor, show nothing as verified, and never lack a sensor silently. We wanted all three from the one query path.

| Need | Options | Chosen |
|---|---|---|
| No reads | A flag on every query, which each codec would have to carry; or a listing from the registry, which has no boxes and no forecasts | Neither. A search whose range takes in every value has no answer that a read could improve, so the planner does not count it as demand. |
| Nothing verified | Demote each row as it is written | The search names its time (`in_s=0`). That already verifies nothing, and it keeps one time for all pages. |
| Every member for every sensor | Fill in rejected rows | `reject_below=0`. We guessed that a sensor that is out of service would still be rejected. It is unchecked with a probability of 0, as the first test showed. |
| `datetime` | Ignore it, as the standard allows for features without a time | A user who asked for yesterday would then get today's values. So a feature's time is the next hour, and any other time has no features. |

A layer has no range, so it has no probabilities. A GIS filters by `expected` itself.

Pages are written by Jackson on a virtual thread, and hold at most 2,000 features. This is not the critical path. `ogr2ogr` copied the demo's 7,029 bays to a GeoPackage in 1.4 s on a busy machine, most of it in GDAL.
We did not run QGIS or the OGC's own test suite, and did not time a layer of a million sensors.

## The generated client

- **Bulk calls.** The generated code turns any body whose media type contains "json" into one JSON value, so it cannot send JSON Lines. Describing the body as plain text would have worked, but without types. The server now takes a JSON array as well.
- **GeoJSON.** A generated method has one return type for a 200, whatever the media type. A second path would have left `format=geojson` failing, and `oneOf` makes every user unwrap each answer.
  So one schema has the members of both forms. It tells them apart with `if` and `else`, which validators honour and generators ignore.

The suite uses the generator for Pydantic 1, because Debian has that version. The same script passed by hand with the usual generator and Pydantic 2.13.

## The map

Live changes are a choice of their own, and did not replace the repeat. A watch sends a row only when its label or reading changes, so the probabilities in the list would otherwise stand still.

When "read now" finds only spent sensors, the page says when to try again. Going farther would have spent the next sensors' budgets on someone who is only pressing the button again.
