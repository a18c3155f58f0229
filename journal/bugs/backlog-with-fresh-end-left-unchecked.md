# A radio gateway's backlog leaves its sensor unchecked, if its last uplink is fresh

**How it showed.** An independent check of a fix forwarded ChirpStack uplinks of 20 minutes, 10 minutes and 3 s ago, in order. The dock was unchecked until its next uplink, where it had been a predicted match (P108).

**Cause.** It is a regression from [the fix for overtaken corrections](closure-overtaken-by-reopening.md). A late uplink has the network server's time as its `as_of`, and a timely one has its own time, which here is earlier. So the newest value seems overtaken, and is left in doubt.

**Fix.** None yet, and none was tried. The bridge could give every uplink the network server's time. The fix that caused this stays, since without it an empty dock matches, and here no answer is wrong.

**Cost.** None.

**Test.** `lab/bugs/connectors/backlog_with_fresh_end_left_unchecked.py` is expected to fail.
