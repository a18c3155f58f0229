# A message with no time was dropped just after a dated one

**Found by** an independent check of the fixes to the connectors: `lab/bugs/connectors/bridge_drops_undated_after_dated.py`. No release had it.

**How it showed.** Docks sent a dated count, and 0.3 s later an undated fault. About two thirds went on matching.

**Cause.** [Dating by pings](../mqtt-subscriber.md) is up to a second early, which put the fault before the count.

**Fix.** `ArrivalTimes` is told of dated messages too, and dates the next one after them. A time over 4 s ahead is passed over.
It now forgets sensors one by one: under steady dated traffic, the moment at which all dates have passed would never come.

**Test.** `ConnectionPartsTest.aMessageWithNoTimeStaysAfterADatedOneUnlessThatIsFarAhead`.
