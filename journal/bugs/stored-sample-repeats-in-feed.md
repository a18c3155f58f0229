# One stored sample gave a line at each read

**Found by.** An independent check of the feed.

**How it showed.** Gauges answered every read with the one sample that they had stored. Most had two lines, with different numbers and with times a few milliseconds apart, so no reader could tell the repeat.

**Cause.** A stored sample is dated by its age, so its date varies with the delay of each read. `ReadingOrder` took it for a new sample if that date was even 1 ms later.

**Fix.** From cluster version 11, a stored sample with the same value, in a time that overlaps, is alike and not later. It is news only if its date is over 10 s later than the model's, which is the slowest radio. Without that bound, samples that overlap in a chain would never renew the evidence.
If such a sample brings back a reading that a removal had dropped, its line is `late`.

**Cost.** A sensor that truly stores the same value again within that time has one line for the two, and its evidence is up to 10 s older than it might be.

**Test.** `FeedLinesOfASensorTest.aStoredSampleThatIsReadAgainHasOneLine` and `aStoredSampleThatBringsARemovedReadingBackIsLate`.
