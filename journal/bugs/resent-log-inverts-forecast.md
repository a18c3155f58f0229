# A log that was sent again after 45 s inverted its forecasts

**Found by** an independent check of the forecast fixes: `lab/bugs/labels/resent_log_inverts_forecast.py`. Release 0.3.0 has it too.

**How it showed.** Bays sent each change twice, 45 s apart. After the import, the likelier side was wrong for 254 of 300.

**Cause.** Only a repeat within 30 s counted as an echo. Later ones were early rows that repeat a value, which is the mark of samples.

**Fix.** The delay comes from the rows. We look at those within a tenth of the sensor's longer gaps. If most are repeats, or a third of the repeats share one delay, rows within twice the usual delay are no evidence. Changes that come as soon go too, so samples do not come to look like a log.
Of 60 random fleets with such repeats, 33 were misread before, and none is now. None of 700 fleets of the seven other ways of recording is misread.

**Still open.** A repeat after more than a tenth of the longer gaps still counts as a sample. Such a file needs `--rows changes`.

**Test.** `RandomLogsTest.aLogThatIsSentAgainAMinuteLaterIsALog`.
