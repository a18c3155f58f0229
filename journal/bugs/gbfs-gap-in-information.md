# A station that one copy of station_information lacks gets no readings until that copy's ttl runs out, which may take a day

An independent check found it on real processes, and `adb4a9b2:lab/bugs/inputs/gbfs-gap-in-information.py` shows it. The cause comes from reading the code.

**Page:** docs/sensors/gbfs.md says that the gateway "keeps sending" each station's count, that a station which leaves the feed is not removed "since the feed may only be incomplete", and that station_information is fetched "when a new station appears".

**Steps:** Two stations are followed. One copy of station_information, with a ttl of an hour, lacks the second. The next copies are whole. The second station's count then falls from 12 to 0.

**Expected:** Within 45 s, a search for 5 bikes rejects the station.

**Got:** It stays a predicted-match with 12 bikes, although every station_status says 0.

**Cause:** FeedFollower.register replaces `registered` with the stations of the latest copy, and waits the whole ttl even if some are unlisted. hasNewStation ignores any id that the last station_status had, so an unlisted station causes at most one fetch.

**Fix.** The cluster decides which stations are the gateway's, so its own sensor needs no description. A station also keeps its last description while it has a status. For one that was never described, the file is fetched again after 30 s, with a pause that doubles, since some feeds always lack a few.

**Test.** `GbfsFeedTest.aRegisteredStationKeepsItsCountsWhateverBecomesOfItsDescription`.
