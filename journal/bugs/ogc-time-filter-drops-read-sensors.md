# A layer that is filtered by time lacks the sensors that are being read

An independent check of the connectors found it on real processes, and `lab/bugs/inputs/ogc-time-filter-drops-read-sensors.py` shows it.

**Cause.** A search that may not wait leaves out a reading whose successor is being saved. The filter took such a sensor for one that was never read.

**Fix.** A search that selects by time may wait 2 s for the saving. It still reads no sensor.
If a fault holds the saving up for longer, the row gets the reason `shard-unavailable`, and the page a 503. That 503 is the cost.

**Test.** `FeatureSearchTest.aSearchThatSelectsWaitsForReadingsThatAreBeingSaved` and `aSelectionIsRefusedIfAReadingIsStillBeingSaved`, and `DoubtedReadingsTest`.
