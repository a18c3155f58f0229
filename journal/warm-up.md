# A new server's first minute

We set out to speed up bulk loads and restarts by profiling our own code, and found little there. During a load of two million sensors the optimising compiler (C2) took
48 of a server's 100 CPU-seconds in the first half-minute, and a restart was much the same. It had a low priority, but on a busy server that only keeps
the code slow for longer: until C2 is done, methods run with counters that all threads share.

No one method was to blame. The time was spread over 1,400, nearly all of it in allocating registers for bodies into which futures, protobuf and Raft had been inlined many levels deep.

## Options

A load of 600,000 sensors under 300 queries a second, with three servers crowded onto one four-core machine so that time is CPU. Two runs each, in turn.

| | Seconds | C2's seconds | Cost when warm | |
|---|--:|--:|---|---|
| The JVM's defaults | 124, 127 | 165, 112 | | |
| Less inlining everywhere (`MaxInlineLevel=5`, `FreqInlineSize=100`, `InlineSmallCode=1000`) | 78, 63 | 38, 34 | 1.51, 1.59 and 1.59 cores against 1.40, 1.55 and 1.54. Encoding and labelling were up to 40% slower in JMH. | Not kept |
| **A limit on the size of what C2 compiles, in the plumbing's packages only** | 90, 90 | 55, 50 | About a tenth more on the groups' loops. Over 72 s a server used 131, 102 and 112 CPU-seconds against 107, 105 and 111; in the last 20 s, 1.58, 1.45 and 1.18 cores against 1.34, 1.17 and 1.31. The machine's speed varied by as much. | Kept |

A method over the limit keeps the quick compiler's code, without counters, and what it calls in `core` is optimised once, on its own. The query path is left alone. A file of compiler
directives would say this more plainly, but the launcher, the lab and the release would each have to find the file.

We nearly shipped the second row on the strength of one run in which it was also cheaper when warm. Three more pairs reversed that.

## The AOT cache

One server with two million sensors, alone on four cores, one run each. The count covers 1.7 million sensors whose forecasts are all cold.

| | Ready, s | A whole count, s | CPU-seconds |
|---|--:|--:|--:|
| Defaults (three runs) | 6.4, 6.5, 10.8 | 12.4, 12.9, 16.4 | 41, 44, 48 |
| The quick compiler alone | 4.3 | 15.7 | 35 |
| JDK 25's cache, trained on an earlier restart | 4.2 | 8.8 | 29 |
| The same without its method profiles | 4.7 | 10.0 | 33 |

It helps, and is not shipped. A cache is 63 MB, fits only one jar on one build of the JDK, and is written when a process ends cleanly. So it can be neither part of a release nor made by a server that
is then killed, and would need a training run at each install. An operator can do that with `-XX:AOTCacheOutput` and `-XX:AOTCache` in `JAVA_OPTS`.

## In our own code

- A snapshot's ids were hashed nearly four times as their index grew, and a directory looked each up besides. Both now make room first.
- A query that may wait compared each sensor in its scope with all 256 that it already wanted. Among sensors with no model, that was a third of all query time.

## At full size

Two million sensors under 3,000 queries a second, on three servers of four cores (bcdb074), one run each: 63 s with the defaults, 57 s with the limit and 46 s with less inlining everywhere. The
no-wait p99s were 267, 140 and 161 ms. The first 6 s alone, in which both the servers and the load are cold, hold more than 1% of the queries.

With the three servers, the field and the load sharing eight cores, at 1,000 queries a second, the finished version (5afd523) loaded no faster than a399916: 85 and 56 s against 70, 71 and 58. One more run lost a port
and did not start. Its median query took 2 to 3 ms against 8 to 11, but its p99 was 231 and 296 ms against 119, 118 and 300. Commits now wait for the slowest holder, and there are half as many loops; either may have
eaten the gain, and we did not separate them. Each run has a spell of about 10 s near its end with a p99 of 300 to 480 ms, probably as the kinds with large scopes arrive without models. We did not trace it.

A query that a registration touches takes a round, and every registration touches its whole shard, so during a load queries still wait for the loops. The cure that we can see is to let them pass an entry of new
sensors for 100 ms, and to hold its acknowledgement that long. A repeat of the write would have to wait too. Not built.
