# A log of stays of similar length inverted its kind's forecasts

**Found by** an independent check of labels: `lab/bugs/labels/change_log_inverts_forecast.py`.

**How it showed.** 300 pumps ran and rested for 20 to 40 minutes. After an import of their changes, 279 of 286 sure labels were wrong.

**Cause.** Only rows that came in under half the usual time were examined. There were none, so the rows counted as samples, though not one of 43,000 repeated a value.

**Fix.** [Unevenly spaced rows that hardly ever repeat are a log](../samples-or-changes.md). Evenly spaced states that mostly differ could be either, so the import changes nothing and asks for `--rows`.

**Test.** `RandomLogsTest`, and `HistoryImportTest.statesThatCouldBeSamplesOrChangesSaveNothingUntilTheOperatorSaysWhich`.
