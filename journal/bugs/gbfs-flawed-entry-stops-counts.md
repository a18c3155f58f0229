# A flaw in a registered station's description stops its counts, so an empty station goes on matching

An independent check found it on real processes, and `adb4a9b2:lab/bugs/connectors/gbfs_flawed_entry_stops_counts.py` shows it. The cause comes from reading the code.

**Promise:** P112 (each usable count is saved).

**Steps:** Two stations are followed. Then station_information lists one twice, with two region_ids, and gives the other a name of 90 Japanese characters. Both empty. --control leaves station_information alone.

**Got:** both stay predicted matches. The log also says that the first is not in station_information.

**Cause:** FeedFollower pushes only for what the last StationRegistrar.register gave, which omits any station whose entry is refused, even if its sensor exists.

**Fix.** As for [a gap](gbfs-gap-in-information.md). Entries are also compared only in the members that are used, and a name that is too long is left out.

**Test.** `GbfsFeedTest.aRegisteredStationKeepsItsCountsWhateverBecomesOfItsDescription` and `GbfsFeedTest.twoRegionsALongNameAndAValetCostNoCount`.
