# A blind watch says that sensors have left, though they only moved within its area

An independent check found it on real processes, and `adb4a9b2:lab/bugs/clients/watch_says_left_while_blind.py` shows it.

**Promise:** P101 (it "does not say that those sensors left").

**Steps:** Five servers, replicas=3, and 1,000 docks in small shards. Pause the watch's server, move 100 docks within the area, kill two other servers, and resume. --control moves none.

**Got:** 14 to 20 are in `left`. An incomplete listing also has a few at their old places (H3), which is printed and not judged.

**Cause:** KnownRows.replace keeps an absent or unconfirmed sensor only if its *old* place is in a missing box, even for a watch that covers the box that it may have gone to.

**Fix.** While any of a watch's own area is missing, no sensor leaves it for being absent. The watch remembers each one that its group has lost, and settles it when it turns up, or when the watch is complete again.
Both clients had the same mistake after a failover, and now let nothing leave through an incomplete snapshot.

**Options.** Keeping such sensors in the group would bring back [watch-keeps-moved-sensor](watch-keeps-moved-sensor.md), since a watch of only the old place is complete. A copy of all rows for each blind watch could fill the app's memory in an outage.

**Tests.** `WatchTest.aBlindWatchSaysThatASensorLeftOnlyOnceItSeesAgain`, and "a sensor may have moved to what a snapshot lacks" in `WatchFailoverTest` and `watch.test.js`.
Our first four versions of the cluster test passed without the fix, since one of their missing boxes covered the whole town. The present one loses 16 of 400 sensors without it, where one was removed.

**Cost.** A blind watch reports a removal in its sound part only once it is complete again.
