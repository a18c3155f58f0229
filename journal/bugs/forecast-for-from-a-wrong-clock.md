# `forecast_for` can come from a wrong clock

**Fixed.** Four cases of `LaterTimeWithWrongClockTest` fail without the fix.

## How it showed

`harbinger burn --seeds 16000000 --trace` fails at e7fc1da1, with one wrong label. All servers lost power, and one started again with its clock 42 hours and 51 minutes ahead. A search with `in_s=0` was sent under three
seconds later. Its answer had a `forecast_for` that was ahead by that offset and 4,998 ms more. The seed passes on later commits, which still have the bug.

## The cause

A server is unsure of the time from its start, or from a jump of its wall clock, until it has heard from the others. `TimedQuery.of` then refuses `at`, but it counts `in_s` from the unsure time.
The result goes into the answer and its cursor, and stays there even if the server learns the time before it answers.

We first took the 4,998 ms for a timeout. But the trace shows that the wall clock was put right 179 ms after the start, and a step back counts as a suspend of five seconds until others deny it. A step back by itself gave the same excess in a directed run.
It also puts the clock in doubt, and `ClockCheck` does not excuse a server that is in doubt.

## What else goes wrong

One of three simulated servers reboots 43 hours out, and is asked at once about ten minutes ahead. The right probability is 0.927.

| | 43 hours ahead | 43 hours behind |
|---|---|---|
| `forecast_for` with `in_s` | **43 hours late,** in a complete answer | **43 hours early,** in a complete answer |
| The first page's probability | Right, since shards are sent the lead | Right |
| The next page's, from any server | **0.774,** for an hour ahead | **0.998,** for now |
| A search with `at` | Refused as unavailable | Refused as unavailable |
| An estimate | Waits for the time, and is right | Waits for the time, and is right |

A later page is labelled by its wrong probability. Rows that an unsure server makes itself are unchecked and have no age, but their probabilities go by its time, as does `sent_at`.

By the code, and not tested: an unsure server also takes a wrong lead from a good cursor. A watch's snapshot and the OGC layers, which ask with `in_s=0`, get their `forecast_for` in the same way as a search.

The server was sure within 7 ms when both others answered, and within about a second when one was paused. It stays unsure for as long as it is cut off.

## Options

| Option | Outcome |
|---|---|
| Refuse `in_s` like `at`, by dropping `!later.isRelative()` from `TimedQuery.of` | Tried. All four cases pass, as do the index's other tests of time and of later times. But a server whose clock is right is just as unsure after a start or a suspend. It would refuse searches and layers that it now answers rightly, and end watches with `in_s`. |
| Refuse only while `isInDoubt` | Not tried. It would cover the seed, but not a plain start with a wrong clock, and would still refuse after a true suspend. |
| Check the date again when the answer is ready | Not tried. It would cost right clocks nothing, but would not help a server that is still unsure then. |

**We took the first, since it is the only whole fix.** A refusal sends our clients to another server, and a wrong time does not. The cost is a 503 for such searches, layers and watches while a server is unsure, which is about a second unless it is cut off.
