# A history that names its quantities by numbers is learnt as one

**How it showed.** An independent check of the connectors imported a gauge's level beside its battery, told apart by LwM2M's numbers or a channel's, under `key`, `_field` or `topic`. The import exited with 0, and the gauge matched by its battery (P49). `adb4a9b2:lab/bugs/connectors/history_mixes_numbered_quantities.py` shows it.

**Cause.** `Labels.isWord` wanted a letter under the names that it knows. For a topic such as `/3319/0/5700` that was a regression from [the fix before](history-still-mixes-quantities.md).

**Fix.** Under a known name any text counts. But `signal` is as often a strength in dBm, so two numbers tell quantities apart only by the stricter rule for unknown names: both series keep a steady pace side by side. Under `_field` any difference counts.

**What failed first.** A `measurement` column that repeats the value was refused for a tide, whose every level comes back at a steady pace. A copy of the value is now no label.
Judging that row by row hid a channel 1 whose values were sometimes 1, as `lab/bugs/connectors/history_mixes_channel_that_equals_value.py` showed. So it holds only if fewer than eight of a sensor's rows differ from their values.

**Cost.** Numbered quantities with no steady pace are still learnt as one, except under `_field`.

**Test.** `HistoryMeaningTest.numbersTellQuantitiesApartUnderAKnownName` and `numbersThatNameNoQuantityStopNothing`.
