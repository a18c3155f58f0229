# A restore onto imported sensors trusted their models too far

**How it showed.** An independent check found it on a real server, by importing the sensors into a new cluster and then restoring. Docks that were silent or out of service were predicted at 0.998, and in a storm 199 of 300 true matches were rejected.

**Cause.** A sensor that is registered already, and has learnt nothing, gets its model back as a plain upload. That left behind its misses, its word that it was out of service, and the mark of a storm.

**Fix.** A sensor that the backup has with any of the three gets only its habits. It is unchecked until it is read.

**Test.** Two cases of `RestoreTest.shouldNotVouchForAnImportedSensorThatHadStoppedAnswering`, and `RestoreInAStormTest.soIsOneThatWasImportedFirst`, fail without the fix. Each has a control in which the model forecasts at once.

Both of the check's scripts passed when run again.

**Checked.** An independent check ran the first script again on a real server. None of 40 closed or silent docks was predicted after an import and a restore, and all 20 good ones were. The storm was not tried again.

**Cost.** Such a sensor that was out of service is unchecked, where a restore alone would keep that word. One miss is enough to drop a sensor's last readings.
