# A repeated push had a second line that passed for a new reading

**Found by.** An independent recorder of requests. Random stories found a second form.

**How it showed.** A gauge pushed 1.9 m, was removed and registered again, and the push was sent again. The feed had it under two numbers, with nothing to mark the second. In the second form, a push in whole seconds, a fault code within that second and a repeat of the push gave two lines.

**Cause.** A repeat brings back a reading that a removal has dropped, and every number has a line. In the second form, the fault code cleared the one bit that showed the repeat.

**Fix.** From cluster version 11 the line of a reading that is brought back is `late`, also if it has to wait for its number. It cannot be left out, since the feed has every number that an answer shows. The second form is known as a repeat by [the memory of recent pushes](../every-push-has-a-line.md).

**Cost.** One stored bit, for a repeat that is waiting.

**Tests.** In `FeedLinesOfASensorTest`: `aRepeatThatBringsARemovedReadingBackIsLate`, `soItIsIfItWaitsForARead` and `aPushInWholeSecondsHasOneLineThoughAFaultComesBetweenItsTries`.
