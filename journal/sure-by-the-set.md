# A sure label rests on the set of pushes

## The problem

Exact times, whole seconds, spans and unusable values each had their own comparison with one stored time, that of the sensor's last push. Each forgot something, so the same pushes gave a sure label in one order and a doubt in another.
Three rounds of checks each found one more such order, and each was mended with one more case. In a trial of 40,000 random deliveries, 1,218 still ended in a sure label against a push that may have been the last. Most of them involved a time in whole seconds.

## The options

| Option | Wrong sure labels in that trial | Why or why not |
|---|--:|---|
| Treat an unusable push as a value, so that it takes the values' path | 993 | The values' path has the same faults. |
| Rewrite `ReadingOrder` as a function of the set | Not built | Corrections, reads and numbers do rest on the order of the log, and version 10's rules must stay beside it. |
| **Keep the pushes that may be the last, as a veto** | 0 | It can only add doubt. Needless doubts went from 946 to 952. |

## The design

`StatedPush.precedes` is the manual's rule, written once. `LatestPushes` keeps the pushes that no other surely follows. That is a maximum, so neither order nor repeats change it. There are at most three, and nearly always one.
The trial kept the latest of each of three sorts for good. We drop one as soon as another follows it, so the usual sensor takes 13 bytes. All that this loses is that a late span can be ordered only through the dropped one, and then the error is a doubt.

`PushMemory` applies the veto in two places:

- **Before a push is taken,** if it differs from one that may follow it. The trial vetoed only afterwards. Then the push would be numbered and learnt, a search could see it sure for a moment, and the feed would give it two lines. The manual also says that the reading stays the one that came first.
- **After any other push,** since the old rules may have passed it over, or let it end a doubt.

A dispute also widens the time of the sensor's newest, so that a stored sample from inside a disputing span does not end the doubt.

A line with `as_of` can take back what has a later time, so `Restatements` still decides it. If it becomes the newest, it is the sensor's only latest push. The records are ignored after a move, and dropped when the clock has been set back behind them.

We thought of ending a whole second at its push's arrival, as the order against reads does. That would spare some doubts, but is wrong for a device whose clock is a little ahead, and would make the label rest on arrival again.

## What it costs

- A whole second, and then a different, finer push within it, is now a doubt. The manual always said so, and four cases of the tests said otherwise. A source with milliseconds meets this when a time falls on `.000`, and a source that samples at `.000` and `.500` meets it every second. Its sensor is then unchecked until the next second's push, and the values between have lines with no number. The guide says to add a millisecond.
- Order can still make the difference between a right sure label and a doubt, since a doubt lasts until something follows both of its sides.
- [The journal of the feed's memory](every-push-has-a-line.md) has the heap and the CPU of both.

## The test

`SureByTheSetTest` draws 3,000 sets with exact times, whole seconds, spans, closures and fault codes. It delivers them shuffled and repeated, between restarts, moves and removals, and judges the label after every push. `SpanOrdersTest` tries every order of four.
