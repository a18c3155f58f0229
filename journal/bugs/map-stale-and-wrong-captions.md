# The map shows stale figures and wrong captions (open)

**How it showed.** An independent check tried the map in a browser, on the demo.

| Steps | Got |
|---|---|
| Watch river gauges through a storm | Old estimates, as "0 s ago". `search-view.js` dates the whole answer by the last event. |
| Kill two servers under that watch | Rows stay "Predicted 99%" for a minute, while the banner calls them unchecked. |
| Kill two servers, and open Cluster | "213,100% of the budget spent" |
| Kill one server, with Cluster open | The hour's contacts fall, with no mark that they are partial. |
| Choose "The whole city" in a watch | A single search, with "Repeat" still ticked |
| Search along a route, in an area, or at a later time | The captions of a circle, now |
| Type bad points for an area, and then choose "2 km" | An error about the hidden field |
| Tap a row on a phone | The legend covers the popup. |
| Execute `GET /v1/watch` in `/docs.html` | It spins without end. |

**What was tried.** No fix yet, and there is no test.
