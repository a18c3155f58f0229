# Just after its wall clock leapt, a server could be sure against a fresh reading

**How it showed.** The checker's new rules, in burn seeds 7300032 and 51. One server gave a reading of 4 s ago the `age_s` 1,415,848, on a match. Another gave a bay that had just read 0 the chance 0.54 of being free.

**Cause.** Whether a reading is fresh goes by the leader's tick, but its age and the limit on forecasts against it went by the wall clock. While a server is in doubt after a leap, or is behind the clock that dated the reading, the two
disagree. A fresh reading made the forecast trusted, and the limit did not apply, so a forecast for weeks later could label the sensor.

**Fix.** A reading that could verify has its age from the tick when the wall clock says otherwise. Wherever the age comes from the tick, the limit is applied by that age.

**Test.** `ServiceOddsTest.aWrongWallClockMakesNoForecastSureAgainstAReading`: all three cases were `predicted-match` before the fix.

**Checked.** An independent check ran 40 burn seeds dense in suspends and wrong clocks. None showed this again.

**Cost.** One comparison a row, not measured.
