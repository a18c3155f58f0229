# A wrong zone made a silent station fresh

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/inputs/gbfs-reports-in-wrong-zone.py`.

**How it showed.** With every report two hours ahead, the only match had been silent for two hours.

**Cause.** Each future report was refused by itself.

**Fix.** The file is refused if most live stations, and at least two, are in the future.

**Test.** `StationReadingsTest.reportsInAnEasternZoneDoNotMakeASilentStationFresh`.
