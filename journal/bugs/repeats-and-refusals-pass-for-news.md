# Two kinds of repeat, and a refused value, had lines that passed for news

**Found by** an independent check of the feed, with random sets of pushes, before the release of [the memory of pushes](../every-push-has-a-line.md). In each case the feed had a line that was not `late`, so no reader could leave it out.

| How it showed | Cause | Fix |
|---|---|---|
| A source whose clock was 2 s ahead sent samples at .000 and .500, and tried again. The first had a second line with another date. 0.5.0 gave none. | The first try was dated by its arrival. The retry counted as the first push in whole seconds of that second, so it was admitted again, under its own and later time. | A push that is remembered has had its place in its second, and is not admitted again. |
| After a removal and a new registration, a repeated "out of service" had a second line, dated by its arrival. | Only values that are brought back were marked. The closure's line came from the rule for a changed status. | That line is `late`, and has the closure's date. |
| A second value for one time was refused, but had a line if its sensor was in doubt already. | `PushMemory` refuses it after `FeedTap` has noted it. | The refusal takes the note back. |

All three change only entries of cluster version 11.

**Tests.** In `FeedLinesOfASensorTest`: `soHasOneFromAClockThatIsAhead`, `aRepeatThatBringsARemovedClosureBackIsLateAndKeepsItsDate` and `aRefusedValueHasNoLineIfItsSensorIsInDoubtAlready`.

**Cost.** None.
