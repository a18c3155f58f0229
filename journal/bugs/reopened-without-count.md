# A station that reopened with no count stayed rejected

**How it showed.** By reading the feed's follower. Such a station kept probability 0 until `max_age_s` had passed.

**Cause.** Only a value could end a closure, and there was none to send.

**Fix.** A line with `"out_of_service": false` and an `as_of` takes back its source's closure. With no value, the sensor is unchecked. Sending the last known count was the other way, but a restart forgets it.

**Cost.** One more line in each round for such a station. Before an upgrade is finalized, that line is refused and logged.

**Test.** `GbfsFeedTest.aStationThatReopensWithNoCountIsUnchecked`, and `RestatedReadingsTest`.
