# A feed's reopening took back the dock's own fault

**How it showed.** An independent check of the connectors found it, with `lab/bugs/connectors/reopening_takes_back_own_fault.py`. No release had this.

**Cause.** The feed's later closure replaced the dock's, and all of it then passed for the feed's.

**Fix.** A closure that prolongs another source's is marked as of unknown source. A reopening with an older count then leaves the sensor unchecked.

**Cost.** It stays so until its next report, as does a station that has been closed since before the upgrade.

**Test.** `RestatedReadingsTest.aReopeningDoesNotTakeBackTheSensorsOwnFault`.
