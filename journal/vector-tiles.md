# Vector tiles, and the map of a whole city

## The problem

A trial of 0.4.0 drew a heat map of 300,000 bays with searches. That took 30 requests, 7.6 MB and 7 s, and refreshing it caused 9.4 reads for each bay and hour. The map page drew at most 50,000 dots in one colour.

## Where the cells are summed

| Option | Result |
|---|---|
| List the rows, and sum them in the route | Not built. A tile of the city would move 1.4 million rows of 64 bytes between servers. |
| Keep totals for each cell up to date | Not built. A probability depends on the range and the time that are asked about, so there is nothing to keep. |
| Forecast only a sample of each cell | Not built. It is the one way to bound the work, but counts would no longer be exact, or add up to those of a search. |
| **A count whose shards add each sensor to a grid** | Chosen. Failover, splits, moving sensors, fair queues and memory limits are those of any count. |

It is asked for by a bit of the projection, which already travels with every part. The grid finds a sensor's row by comparing its latitude with the edges, starting from the last sensor's row, so there is no logarithm for each sensor.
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

## Sharing one count between zooms

The first design counted each tile by itself. It was timed in `harborline-peak` with 2 million sensors, beside its 3,000 queries a second, with 100 tiles a second at random zooms. Three servers, the field and the load shared 10 cores.

| Zoom | Median, ms | p99, ms |
|---|---|---|
| 0 to 9 | 3.9 | 84 |
| 10 to 12 | 5.8 | 64 |
| 13 to 18 | 2.4 to 3.6 | 25 to 28 |

That missed the aim of 50 ms. A city fits in one tile at each of the first nine zooms, so each of three servers counted all of it nine times over. Each of those was asked for seldom enough to have run out now and then, and a count of the city took 37 ms in the middle and up to 300.
In its first 20 s, on cold servers with no forecast made yet, a tenth of the tiles failed and the rest took up to 6.7 s.

So a count at zoom 0, 4 or 8 now has 256 by 256 cells, and the tiles of the next three zooms are cut from it. A row of that grid is made only when it gets a sensor. It costs this: a shard with no majority fails every wide tile that shares its count, and not only those over it.

With that, the p99 was 57 ms at zooms 0 to 9, 35 ms at 10 to 12, and under 18 ms beyond. The first tiles took up to 1.6 s, and none failed. The servers' collector and the pass over rows had changed between the two runs, so the gain is not this change's alone.
The other queries' p99 without a wait was 6.8 ms in that run. It kept every promise, and failed the gate on the tails of air monitors, which we did not trace.

**A renewal that came too late.** Shared counts had meanwhile learnt to be renewed as late as their duration allows, which for a tile was after about 7 of its 8 s. That suits callers who come many times a second. A map comes every 5 s, and so waited for every other count.
Tiles now keep their renewal at 4 s. A test shows the fault, and the figures above are from before this fix.

**Left.** A wide count runs on one loop, when a server holds every shard. Spreading its parts over the loops is the next step for a tile that nobody has asked for.

**The page with 1.4 million bays** showed the city after 1.8 s, with 21 tiles. While it was dragged, the middle frame took 17 ms and the slowest 167 ms, without a graphics card. The lab's city has the same chances everywhere, so it is nearly of one colour from afar.
