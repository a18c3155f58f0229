# A tariff zone shifted a history's times

**How it showed.** With `zone` = 3 and `--zone Europe/London`, 13:00 was learnt as 10:00 UTC.

**Cause.** Any column called `zone` or `offset` was a time zone, and came before `--zone`.

**Fix.** Only a name with `tz`, `timezone`, `time zone`, `utc` or `gmt` is sure. Under a bare name a cell counts if it is spelt as only a time zone is, if it agrees with `--zone`, or if there is no `--zone` and it is known capitals other than an ordinary word. Otherwise the file is refused. A sure column comes first, and the summary names the one used.

**What failed first.** `CST` in July did not agree with `--zone America/Chicago`, which the message itself advises. Letters may now be the zone's standard offset.

**Test.** `OtherZonesTest`, which failed 3 of 3 before, and `HistoryMeaningTest`.

**Attempts to break it.** None yet.

**Cost.** A column `offset` of bare hours must be renamed, to `utc_offset` for one.
