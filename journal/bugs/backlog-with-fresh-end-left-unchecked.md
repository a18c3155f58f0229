# A radio gateway's backlog leaves its sensor unchecked, if its last uplink is fresh

**How it showed.** An independent check of a fix forwarded ChirpStack uplinks of 20 minutes, 10 minutes and 3 s ago, in order. The dock was unchecked until its next uplink, where it had been a predicted match (P108).

**Cause.** It is a regression from [the fix for overtaken corrections](closure-overtaken-by-reopening.md). A late uplink has the network server's time as its `as_of`, and a timely one has its own time, which here is earlier. So the newest value seems overtaken, and is left in doubt.

**Fix.** Every uplink that is dated by its reception now has the network server's time as its `as_of`, late or not. That deletes the case that told the two apart. An uplink that was surely overtaken still claims no later time.

**Cost.** If two timely uplinks of one device change places within 5 s, and their frame counts do not show it, the sensor is unchecked until the next. It used to keep the later one.

**Test.** `MessageReaderTest.aTimelyUplinkBehindABacklogHoldsAsOfALaterTimeThanThatBacklog`, and `adb4a9b2:lab/bugs/connectors/backlog_with_fresh_end_left_unchecked.py`.
