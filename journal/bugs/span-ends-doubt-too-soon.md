# A push with `taken_until` could end a doubt too soon

**How it showed.** We set out to give a missing line to the feed: a push inside another's span had none if its sensor was in doubt already. The test for that showed a wrong label as well.
A seeded test of two sources, one with spans and one with exact times, then found a second.

| Pushes, in order of arrival | Label | Why it is wrong |
|---|---|---|
| 0 between 100 and 900 ms; 9 at 800; 0 between 200 and 300 | Sure, by the 0 | The 9 may be the latest. |
| 0 at 400; 0 between 100 and 900; 9 at 800 | Sure, by the 9 | The second 0 may be the latest. |

**Cause.** `UncertainTimes` forgot one push of each pair. An exact push that disputed a span did not become the sensor's last, so nothing later was compared with it, and its repeat looked new. That is why the feed gave only the first such push a line.
And a span that agreed with the last exact push was dropped as late, together with its end.

**Fix.** The exact push becomes the last, and a span's end is kept whether or not it agrees. Both use fields that were stored already. Each disputed value now has one line.

Our first version let a repeat with `as_of` pass for a correction, which ended the doubt. We saw that by reading. A push with the time of the last exact one now leaves the doubt alone.

**What that left.** A span that began before the last exact push, and ended no later than an earlier span, could not be told from a repeat. It had no line. A sensor that was unchecked stayed so, but one whose pushes had agreed kept their label.
An independent check found that: 0 between 150 and 900 ms, 0 at 300, and 9 between 200 and 600 give a sure label by the 0. It takes two sources, and a span that lies inside the one before it.
To dispute every such span would put a sensor in doubt at each repeat of a batch. Telling the two apart takes the start of the last span, which is a new stored field.

**Second fix.** Cluster version 11 stores [the pushes that may be the last](../sure-by-the-set.md), with their starts, and a sensor is sure only if those agree. Such a span also [has its line](../every-push-has-a-line.md). `SpanOrdersTest` now tries every order, inner spans included.

**Tests.** `UncertainTimesTest`, with 1,500 random pushes and repeats, and `FeedLinesOfASensorTest`.
