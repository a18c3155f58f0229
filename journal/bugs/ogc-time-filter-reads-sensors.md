# A layer that was filtered by time read its sensors

**How it showed.** An independent check of the connectors found it, with `adb4a9b2:lab/bugs/connectors/ogc_time_filter_reads_sensors.py`. All 40 silent sensors were contacted, and so none was listed. No release had this.

**Cause.** [The wait for readings that are being saved](ogc-time-filter-drops-read-sensors.md) also let the search ask for reads. We had assumed that a search for every value wants none, and had not tested it.

**Fix.** `PartMaker` plans no read for such a search.

**Cost.** None known. A shard that still runs 0.3.0 may read for it, within the budget.

**Test.** `DoubtedReadingsTest.aSearchForEveryValueReadsNoSensorThoughItMayWait`.
