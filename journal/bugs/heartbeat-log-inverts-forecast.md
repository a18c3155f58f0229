# A log of changes with a heartbeat inverted its kind's forecasts

**Found by** an independent check of labels: `lab/bugs/labels/heartbeat_log_inverts_forecast.py`.

**How it showed.** After an import of 300 bays' changes, with a heartbeat every three hours, the likelier side was wrong for 285. Messages that were logged twice did the same.

**Cause.** Rows counted as a log only if under a tenth of the early ones repeated a value. A heartbeat soon after a change is such a repeat. The log was then trained on as samples, which taught that the next reading always differs.

**Fix.** [A new test of how rows were recorded](../samples-or-changes.md). A kind that was trained in this way needs its file imported again with `--retrain`.

**Test.** `RandomLogsTest`, for `CHANGES_AND_A_CLOCK` and `CHANGES_SENT_AGAIN`.
