# An "out of service" from before an uploaded history still rejected its sensor

**How it showed.** An independent check saw it once, in 3 of 3 sensors, and left it as a lead. A test then showed it.

**Cause.** A word was ordered against readings, but not against a history.

**Fix.** A history that goes on after the word contradicts it, but has only values, and a feed may log those for a dock that is closed. So neither is evidence: the sensor is unchecked until it has a later word or a reading.
Searches decide that as they run, so it holds whichever came first, and no log entry changed.

**What failed first.** The first attempt passed.

**Test.** `HistoryAndSampleTest.aWordThatItIsOutOfServiceRejectsItOnlyIfItIsLater` fails without the fix.

**Checked.** On three real servers, an independent check gave 12 docks an "out of service" and an imported history, in both orders. The 6 whose word was older than the history's end were unchecked, and the 6 whose word was later were rejected. That held in counts too, and after a split, a move of 4 m and a kill of all servers. A later word or reading for the unchecked ones was not tried.

**Cost.** Importing a history that covers a closed dock makes it unchecked, where it was rejected.
