# A feed stayed silent after a restore

**Found by** independent checks of restores and of the connectors: `lab/bugs/operating/feed_stays_silent_after_restore.py`, and `gbfs_passing_refusal_drops_all_stations.py` and `gbfs_station_not_registered_again.py` in `lab/bugs/connectors/`.

**How it showed.** Stations that the cluster had refused for a while, or that a backup lacked, got no readings for a day.

**Cause.** Registration was repeated only when `station_information` ran out.

**Fix.** The first round after each 30 s checks the last copy of that file against the cluster. That costs a look-up of the stations, and keeps the copy in memory.

**Test.** `GbfsFeedTest.aRefusedStationIsTriedAgainBeforeItsInformationRunsOut`.
