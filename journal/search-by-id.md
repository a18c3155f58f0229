# Search by id, and each sensor's own bound

## The problem

The stations of one trip took 52 requests for estimates, none of which counted as demand. And 21 gauges with their own warning levels took 21 watches.

## Finding a sensor by its id

| Option | Why not, or why |
|---|---|
| Ask every shard | The sensors may be of any kinds, so that is hundreds of parts for a few rows. |
| Use the directory's own look-up, as `GET /v1/sensors/{id}` does | It runs on the groups' loops, finishes pending writes, and knows nothing of labels, waits or demand. |
| Ask the directory for each sensor's cell, and then its shard for a part (kept) | A part is proved current, waits for reads and counts as demand with no new rule. |

A shard's index of ids belongs to its writer. So a part finds its sensors by their leaf cells, which any thread may do, and then compares ids.

The directory is not trusted to be current by the time that the shard is asked. Only the shard's answer counts: a sensor that a current shard has is there. So each server may remember places for as long as it likes,
and asks the directory again about a sensor that was not found. While a sensor moves, both its old and its new cell are asked. Only the directory can say that an id is unknown.

Sensors with different ranges or times go in different parts. That keeps one range and one time in each scope, so the pass over rows is unchanged. The cost is a part for each sensor if all differ, and that each part values a wait as if it were a whole query.

These times are from one client that asked in turn, on a demo of 400,000 sensors and three servers, on cores that nothing else used.

| Search | Median, ms | 99th percentile, ms |
|---|--:|--:|
| 5 ids | 1.0 | 3.8 |
| 100 ids that the server had seen | 2.0 | 7.4 |
| 100 ids that it had not | 6.0 | 25 |
| 100 ids, each with its own time | 4.1 | 16 |
| 1,000 ids, each with its own time | 31 | 55 |

## Each sensor's own bound

The range is looked up for each sensor where it is forecast, and where a fresh reading is compared with it. A sensor without a number gets no probability, and so is `unchecked`.
We do not read "1,5" or "2 m" as numbers, since a wrong guess would set an alarm at the wrong level without a word.

The planner has 256 names for ranges in each shard. Had each level taken one, a few hundred gauges would have pushed out the ranges of all other queries. So a bound's attribute takes one name, and is looked up when a read is valued.
