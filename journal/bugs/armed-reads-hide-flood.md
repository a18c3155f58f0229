# Reads of armed sensors hid a flood

**Found by** an independent check of labels: `lab/bugs/labels/armed_reads_hide_flood.py`.

**How it showed.** 60 armed gauges were read as flooded. Their 90 flooded neighbours stayed rejected at about 0.005.

**Cause.** No read of an armed sensor taught its district, because silence has already selected such a sensor's value. But these were muted: their terms forbade a report for 22 minutes, so their silence selected nothing.

**Fix.** From cluster version 9 on, a read of a sensor that has been muted since its last observation teaches like any other. Reads of sensors that were free to report, and the reports themselves, still teach no district.

**Test.** `FairSamplesTest`.
The armed case of `StormCalibrationTest`, which failed before, now meets its limit in all twelve towns.
