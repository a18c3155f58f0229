# A tariff zone shifted a history's times

**How it showed.** With `zone` = 3 and `--zone Europe/London`, 13:00 was learnt as 10:00 UTC.

**Cause.** Any column called `zone` or `offset` was a time zone, and came before `--zone`.

**Fix.** Only a name with `tz`, `timezone`, `time zone`, `utc` or `gmt` is sure. Under a bare name a cell counts if it is spelt as only a time zone is, if it agrees with `--zone`, or if there is no `--zone` and it is known capitals other than an ordinary word. Otherwise the file is refused. A sure column comes first, and the summary names the one used.

**What failed first.** `CST` in July did not agree with `--zone America/Chicago`, which the message itself advises. Letters may now be the zone's standard offset.

**Test.** `OtherZonesTest`, which failed 3 of 3 before, and `HistoryMeaningTest`.

**Attempts to break it.** An independent check imported 49 other histories into a real server. No tariff zone or gauge's offset shifted a time. But a site's `timezone` came before the header `time (UTC)`, and `utc_time`, `GMT-05:00` or `(CST)` in a header, a zone in a row of units, and `utc_offset_hours` were passed over. `time_west` was taken for Lisbon, and `3.30` for 3.3 hours. These are mended, with cases in `HistoryMeaningTest`. `Z`, `utc` and `+0100` under a bare name load again. Two columns whose offsets disagree refuse the file; beside a region such as `Europe/Paris`, the first counts.

**Cost.** A column `offset` of bare hours must be renamed, to `utc_offset` for one.
