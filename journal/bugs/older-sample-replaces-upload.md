# An older stored sample replaced an uploaded history's last reading

**How it showed.** An independent check, on real servers, uploaded a model that ended 1 s ago at 1. The gauge then answered with its sample of 5 minutes ago, 40. The estimate became 42.3, and a search listed the gauge at 0.84.

**Cause.** A sample was news if it was later than the sensor's last reading, and an upload does not move that.

**Fix.** It must be later than the history too. An older one counts as a repeat: the sensor has answered, and nothing is learnt. An older report is kept as the last reading, since its number must count, but the model is left alone.
A history that ends over a minute after the probe began, or that is marked as outdated, overrules nothing. Older log entries apply as before.

**What failed first.** The first attempt passed.

**Test.** Two cases of `HistoryAndSampleTest` fail without the fix. In the check's script all 5 gauges now stay rejected.

**Checked.** An independent check uploaded models on three real servers. An older sample left 3 of 3 docks rejected, and a later one was taken in 3 of 3. A stored "out of service" from ten minutes before the history's end still rejected 3 of 3, in one run.

**Cost.** A device whose samples lag its imported history shows no `reading` until it has a later one.
