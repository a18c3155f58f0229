# Vector tiles, and the map of a whole city

## The problem

A trial of 0.4.0 drew a heat map of 300,000 bays with searches. That took 30 requests, 7.6 MB and 7 s, and refreshing it caused 9.4 reads for each bay and hour. The map page drew at most 50,000 dots in one colour.

## Where the cells are summed

| Option | Result |
|---|---|
| List the rows, and sum them in the route | Not built. A tile of the city would move 1.4 million rows of 64 bytes between servers. |
| Keep totals for each cell up to date | Not built. A probability depends on the range and the time that are asked about, so there is nothing to keep. |
| Forecast only a sample of each cell | Not built. It is the one way to bound the work, but counts would no longer be exact, or add up to those of a search. |
| **A count whose shards add each sensor to a grid** | Chosen. A part is at most 31 kB. Failover, splits, moving sensors, fair queues and memory limits are those of any count. |

It is asked for by a bit of the projection, which already travels with every part. The grid finds a sensor's row by comparing its latitude with 32 edges, starting from the last sensor's row, so there is no logarithm for each sensor.
A sensor that is changing shards is in two parts for a moment. The count already finds those rows, and the grid takes them back too.

Close up, the route makes a second, ordinary search, and builds the cells from its rows. So the two layers of a tile always agree, and the shards have no second form of a tile.

## Size

With 64 by 64 cells, a full tile whose values all differ is about 220 kB by our arithmetic. So there are 32 by 32, and at most 800 sensors. `TileEncoderTest` builds both worst cases.
The encoder is written on protobuf's own stream, since squares and points need no geometry library.

## Sharing

A tile on more than two shards is shared within an app for up to 8 s, and renewed after 4 s while callers get the old one. An incomplete one is never kept. Narrower tiles are too many to keep, and would push the wide ones out.

## The map page

- The page decodes tiles itself, in 80 lines, and draws each as a picture of 32 by 32 pixels. MapLibre would have added a megabyte and a need for WebGL.
- **A search of 5 km drew only its inner 1.5 km,** since the page took the first 5,000 rows. One rule replaces that and the city's five pages: an answer with more than one page is shaded.
- **"Read now" spent budget before Search was pressed.** We could not make 0.4.0 do that by opening a link alone, but any click on the map or change of the form then did. Now only the button starts it.
- **No demand by default** was first applied to every page. The demo then read nothing, since its page is its only app. So there is a tick box, which only the demo's link turns on.
