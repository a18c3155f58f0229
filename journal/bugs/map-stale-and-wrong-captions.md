# The map shows stale figures and wrong captions

**How it showed.** An independent check tried the map in a browser, on the demo.

| Steps | Got | Cause | Fix |
|---|---|---|---|
| Watch river gauges through a storm | Old estimates, as "0 s ago" | A watch sends no row whose chance has only drifted, and the page dated all by the last event. | Each row says how old its chance and estimate are. Their sum is not shown. Searching beside the watch would be fresher, but would undo its saving. |
| Kill two servers under that watch | "Predicted 99%" for a minute, under a banner that said unchecked | Only the banner looked at the status. | Rows in the missing boxes are unchecked. So are all rejected sensors, which have no place. |
| Kill one or two servers, with Cluster open | Falling totals, and "213,100% of the budget spent" | Sums over the servers that answered | "Not known", by the same rule as the saving. After a restart it says how long that server has counted. |
| Choose "The whole city" in a watch | A single search, with "Repeat" ticked | The form changed the choice in silence. | It keeps the choice, and says why it cannot. What a watch ignores is off. |
| Search along a route, in an area, or at a later time | The captions of a circle, now | Fixed text | They follow the answer. |
| Type bad points, and then choose "2 km" | An error about the hidden field | Every field was checked. | A hidden field that is wrong is emptied. The form checks points' ranges itself, in its own order. |
| Tap a row on a phone | The legend covers the popup. | A fixed margin, which was less than the popup's height | The map pans by the real height. |
| Execute `GET /v1/watch` in `/docs.html` | It spins without end. | The page shows only finished replies. | It says so, and gives the `curl` command. |

**Test.** `web/src/test/page.test.js` has a case for each, in Chromium. Servers are really killed for the Cluster view. The watch's ageing and its cut link use a scripted stream and the tab's own clock.
