# The map passed old shading for current, and allowed reads by itself

**Fixed.** All of these were **found by** an independent check in a browser. The tests are in `page.test.js`, which drives Chromium against a real demo.

## Old shading

While tiles failed and the map was dragged, shading of 60 s ago stood beside "3 s ago". A tile had no age, and went only when its successor came or failed. Each move of the map called off every request, so with slow failures none ever did.

Each tile now has the time at which it was asked for. Drawing, popups and the warning all go through one view of the tiles, in which one from before the present answer lasts until it is 10 s old. So no fault of the fetching can keep it.
The age under the headline is that of the oldest shading on show. A fixed life for every tile was the other choice, but with **Repeat** off the map would then turn red beside an answer that honestly states its age.

A move now calls off only the tiles that have left the view, and the longest awaited is asked for first. After a 429 the page pauses for a second and asks again. Before, a key of 10 queries a second left the same 60% of the map red.

## Reads that nobody allowed

**May read sensors** was ticked by any link with a local `storm=`, and again by Back or a reload, since those reset the form. Now only the user ticks it, and no address changes it.
We also found that the page repeated a search with demand if a cluster refused `demand=none`, as one does until an upgrade from 0.4.0 is finalized. It now says so, and waits for the tick.

**Cost.** In the demo the user must tick the box to see a storm found. The storm's button says so.

## Smaller faults

| How it showed | Fix |
|---|---|
| A click on a dot in a shaded circle moved the search. | It shows the sensor's chance. |
| 36% missed had the healthy colour. The cluster warns only once it has enough cases. | The strip also warns of a figure that is over twice the poller's plus 5 points. |
| On a phone, a lost server was reported below 40 rows. | The strip comes first unless the cluster is healthy. |
| Enter turned a finished drawing into a circle, and a double click added two corners. | Neither does. |
| Crossed edges gave the API's raw error. | The page says what to do. |
