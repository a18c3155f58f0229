# Bounding a search, and not its steps

## The problem

`FairQueue` ordered and counted steps. A wide search is hundreds of steps, and each went to the back of its line. So all wide searches
advanced together, each kept a scope for every shard, and none was ever shed once it had begun. Three bugs followed:
[late answers](bugs/wide-searches-end-late.md), [a full heap](bugs/burst-of-wide-counts.md) and [a held loop](bugs/rare-top-holds-the-loop.md).

The hard part is that nobody knows a search's cost when it arrives. The same count takes 20 ms with cached forecasts and over a second with a new `in_s`.
A `top` of five is the cheapest search of all, unless its matches are rare.

## The design

- A line serves one job until it has no step left. A step that queues itself again goes before its job's others, so a job holds one scope at a time.
- A job that has run for 5 ms and four steps moves to its app's third line, `LongJobs`. That line and the large one have one share of the loop between them.
- The long line serves its oldest job. While it has at most four and refuses none, the second gets a quarter of the time.
- It takes a job only if that should end within 3.5 s, by the mean cost of the last eight without the greatest. After a refusal it takes only what would wait 0.5 s.
- Watches and replies that are being sent cannot be refused. They stay in their line, and go to its back after each millisecond.

A search that ends within 5 ms meets none of this, and allocates as many objects in the queue as before.

## Options

| Option | Why not |
|---|---|
| Oldest first in the whole large line | By reasoning only: a circle of 4 km that takes 1 ms would wait behind a count of 5 s, and so would the app's watches. A rare `top` is in the small line anyway. |
| Keep taking turns, and move a job only after 20 ms | By reasoning only: 500 jobs of 20 ms in six rounds each stay under any such threshold, and still all end after 10 s. |
| Have each search estimate its cost | A ranking cannot, and the estimate would have to know the cache. |
| Refuse every large search while the long line is full | Two slow tiles would shut out an app's cheap searches for seconds. |

## What failed on the way

The numbers are from `wide_searches_all_end_late.py`: 400 tiles in 10 s on four loops, on a machine so busy that a lone tile took 1.5 to 3 s. 0.5.0 answers about 36, most after 30 s.

| Version | 200s | Longest | Over 12 s | Why |
|---|---|---|---|---|
| Promote after four steps, and refuse only then | 9 | 15.9 s | 2 | A step with new forecasts takes 25 ms and not the 1 ms that had been assumed. Finding out that each arrival was long took half the loop. |
| In an overload, promote after one step, and rest the large line for eight times the waste. Give up the oldest after 8 s while others are refused. | 13 | 15.5 s | 4 | The flood ended before those jobs were 8 s old, so they ran on. Until the first job ended there was also no estimate, and so no refusal. |
| Give it up if others were refused at any time in its life. Until one has ended, take the oldest's time so far as the estimate. | 11 | 8.2 s | 0 | Kept. The median reply, nearly always a 429, took 0.18 s. |

- A burst of 60 jobs of 48 ms, which fits in 3.5 s, lost its end. While a burst arrives, the long line has half of its share, so costs look twice as high. Estimates now count half until something has been refused.
- The long line first reported its backlog by its estimates, which is nothing for a first job. `LoopBalancerTest` caught that connections no longer left a busy loop.

## At full size

One server had two million sensors, 4 GB and four loops, on the same busy machine. Each row is one burst of 2,000 keyless requests of 40 to 60 km, on 2,000 connections. The quota refuses about half. The server ran on through all of them.

| Form | 200s | The slowest 200 | The slowest 429 |
|---|---|---|---|
| Count | 195 | 3.7 s | 3.7 s |
| Count with its own `in_s`, which takes 3 s alone | 2 | 6.4 s | 8.0 s |
| Listing of 10,000 with texts and estimates | 12 | 4.0 s | 3.7 s |
| `top` of 10,000 as GeoJSON | 619 | 3.6 s | 3.6 s |
| `any` with no match | 5 | 3.8 s | 3.5 s |
| Tile with its own `in_s` | 5 | 4.0 s | 8.1 s |

The median 429 of the second row took 3.7 s, since 500 jobs in each line waited for a first step of 15 ms. So a line that rests now also sheds the jobs that wait in it. That was measured only on the model loop.

## Left

- Wide searches with new forecasts slow one another down across loops: a tile that took 1.4 s alone took about 6 s beside three others. The likely cause, which was only read, is that a shard has eight locks for its models (`ModelRows.SCRATCHES`).
- A part that another server asks for is not called off when its caller leaves. It is one shard's work, and the long line bounds it.
- An OGC page, which may take 500 searches, stops only after the one that is under way. A search of a kind that the server has yet to hear of runs to its end.

## A flood of searches beside pushes

A check once saw 60,000 searches a second all but stop pushes, with five servers on six cores. That did not repeat at the 23,000 a second that could be sent here, of which 2,400 were answered.
Every push, write and page of the feed succeeded, but the median push went from 0.1 s to 1.5 s, and the median write from 0.06 s to 1.2 s. With five servers on three cores, one push of 58 got a 503.
The state loops waited for a core 13 times as long as they ran, and the query loops six times. Each server planned for all six cores. Nothing was changed, since other work on the machine hid what a change of priorities would gain.
