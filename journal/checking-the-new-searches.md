# Checking the new searches

An independent check tried to break the new pass over rows and the new forms of search. It used three real servers with 16,000 docks, of which 1,200 were read through the reference gateway.
Ids, names and attributes held quotes, backslashes, commas, emoji and pieces of JSON. The machine was heavily overloaded throughout.

## What broke

| Fault | How it showed | Fix and test |
|---|---|---|
| The ends of the scale added up. | Among 14,000 docks of 20 places, "at least one has 500 bikes" had a chance of 0.74. No forecast is under 0.0001, and `EnoughMatches` took that for a real chance. | 0.0001 and 0.9999 count as certain. `EnoughMatchesTest` |
| A gauge with no level looked safe. | "Is any gauge over its level?" had a low probability, since a sensor with no forecast counted as no match. | A figure under 0.5 becomes null if such sensors could lift it to 0.5. `OwnBoundsTest` |
| A group of an incomplete answer had a chance of 0. | Two of three servers were paused. A count said null in the same case. | A missing part may hold any number of unknown sensors. `GroupsTest` |
| A sensor that lacks its bound had two reasons. | It said `no-reply` if it only pushes. | It is always `no-model`. `OwnBoundsTest` |

The first fix has a cost. A true chance under 0.0002 is now dropped, so a very rare match among thousands of sensors is understated. We did not measure by how much.
The other choice was null whenever the ends matter, which would leave nearly every city-wide question about a rare event unanswered.

The second has a cost too. A block with one bay that was never read, and whose others are taken, now has no probability. The calibration of groups was not measured again.

## What held

| What was tried | Result |
|---|---|
| 2,700 mixed searches of every mode, with circles, boxes, polygons, pages, lists, own bounds, ids and `in_s`, in JSON, GeoJSON and gzip, against a brute force. Pushes, moves and abandoned requests ran beside them. | 2.4 million rows had the right scope, place, attributes and reading, and a label that fitted it. None of 5,600 verified rows was over 5 s old. |
| Part of those during splits from 8 groups to 38, a `kill -9`, and a pause of two servers of three | The same. Without a majority, answers were incomplete, and tiles and a new id got a 503. |
| `at_least` in 25 counts and groups, against a separate sum over the rows | They differed by at most 0.001. |
| Tiles at six zooms, against the sensors' places | Each tile had exactly its sensors. |
| `demand=none` in every mode, by id and in watches, and tiles, for five minutes with a `max_age_s` down to 5 | There was no read of 100 sensors. The same searches with demand made 500. |
| Watches with `gte=@KEY`, while the level changed, vanished and came back, and through a brief flood | Each change came. |
| Beside two servers of 0.4.0, and after an upgrade but before finalizing | Each new form got a 409, and worked after finalizing. 0.4.0 itself takes `where.zone.in` for a key, and finds nothing. |
| About 110 requests with bad input, or at and past each limit | Each got an answer or a 4xx with the cause. |
| Both clients and the command | They gave the new forms, and both clients expired a group's verified matches. One packed answer of 2,698 rows had the same ids as JSON. |
| Every buffer and scope that a thread uses again, read through | We found no second case of sharing. |

A first trial of `demand=none` gave 26 reads against 16 in an area that nobody asked about. Those sensors had no reading yet, and none was read twice. The trial above pushed a reading for each first.

`lab/promises` now asks in the new forms (P157 to P161), and caught a planted lie for each new check. Two short runs of three servers broke none of those, nor P1, P2, P4 or P5. They did break three others:

- P27 and P75, which bound time. All but one of the cases lay within ten seconds of each other, on starved cores.
- P152 once. A server that the driver had paused for 9 s answered again after 4 s, before the driver resumed it. We did not find what woke it.

## Speed

These are medians in milliseconds, from one server with 200,000 docks on shared cores. Only their ratios mean much.

| Search | About 80 sensors | About 9,500 | 200,000 |
|---|---|---|---|
| A count | 1.4 | 1.8 | 6.5 |
| With `at_least` | 1.5 | 2.1 | 8.5 |
| With a list of 100 values | 1.8 | 3.4 | 33 |
| With own bounds, of 19 values | 1.6 | 6.4 | 82 |
| With own bounds that nearly all differ | 1.8 | 7.9 | 119 |
| `any` | 1.4 | 1.3 | 1.3 |
| 500 groups | 1.9 | 6.9 | Refused in 3 |
| A group for each sensor | 1.8 | 36 | Refused in 2 |

The worst gap is own bounds, at 18 times a plain count. A search of 1,000 ids took 6 ms, or 13 if each had its own range and time.

## The tests that changed

| Test | Is it as strict? |
|---|---|
| The torn-reading tests, `WritesDuringSearchTest` and the planted `StaleRows` | Yes. With the check for writes during a search taken out, three test classes failed. The race now has 1 million writes in place of 3, and the jcstress cases were not run. |
| `SearchTest`, `AnswerCodecTest`, `HandshakeQueueTest`, the map's test and the forecasts' fixtures | Yes. Only their set-up changed, or they gained assertions. |
| `OpenApi` | Yes. It now leaves a schema's own `additionalProperties`, and no named schema sets that to true. |
| `JvmFlagsTest` | Yes, for the new collector. |
| `StrangersTest`, `HandlerSlotsTest` | They test narrower claims than the expected failures did. A new server gets a place only from a stranger that has stalled, and a scraper has room of its own. |

## Left open

- A group's probability uses the forecasts of silent and stuck sensors, as the reference says. So `limit` can offer a block whose sensors are all unchecked.
- Not tried: five servers, a storm, a throttled reader of verified rows, and the new forms through a forced recovery or a restore.
