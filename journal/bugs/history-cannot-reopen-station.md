# A later history did not reopen a station

**How it showed.** An independent check of imports found it on real servers, with `adb4a9b2:lab/bugs/recovery/history_cannot_reopen_station.py`.
A station that one import had closed kept probability 0, though a second import showed it open since.

**Cause.** An upload never ended an "out of service".

**Fix.** The end of a history is an observation in [the one rule of order](../reading-order.md).

**Test.** `ReadingOrderTest.onlyALaterHistoryReopensAStation`.
