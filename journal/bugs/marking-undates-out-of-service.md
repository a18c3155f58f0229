# An "out of service" with no date, or whose date an edit had wiped, was undone by an older sample

**How it showed.** An independent check found it on real servers, with no fault, while trying to break [the order of dates](older-answer-undoes-out-of-service.md). A dock said that it was out of service, and an operator marked it so and back.
A sample from five minutes before its word then made it a match at 0.9993. So did such a sample after a word with `"time": null`, with no marking.

**Cause.** The word's date shares a column with the tick that lets a reading verify. A mark clears that, and so does a capacity that makes the last reading impossible. And of a word with no date, nothing kept the time at which it came.

**Fix.** Placing a sensor puts the date back, unless the sensor has moved away. Older entries, which lack their sender's time, apply as before.
A word of unknown age is stored as exactly ten years older than its arrival. No search goes by it, and only a sample from after its arrival undoes it.

**What failed first.** The first attempt passed.

**Test.** In `ServiceOrderTest`, `anEditLeavesTheWordItsDate`, `aWordOfUnknownAgeStandsAgainstSamplesFromBeforeItWasHeard` and `alsoBetweenOlderWordsThatHaveDates` fail without the fix. In the check's script, on a real server, neither kind of dock matches now.

**Checked.** On real servers, an independent check had 75 docks say that they were out of service, with or without a date, and then offer an older sample. Between the two came nothing, a mark, a lower capacity, new attributes, another gateway, a move of 3 m, a restart, or a split and a killed server. None matched (one of them was not read the last time), and 6 of 6 with a later sample did.

**In transit.** The date is still lost there, and [the safe one is taken](word-loses-date-in-transit.md).

**Cost.** After a word of unknown age, a device is unchecked until it has a sample from after that word came, even if an earlier, dated word would have rejected it.
