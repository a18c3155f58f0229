# An import beside a restore kept the backup's fields out

**Found by** reading the code, while [the restore of registered sensors](../restore-over-registered-sensors.md) was rewritten.

**How it showed.** In the simulation, a sensor was imported with no budget or pause. A restore's request took its ticket, and the import was repeated with a later one before that request arrived. The restore reported no problem, and the sensor kept the defaults.

**Cause.** A restore gives way to a later write, so that it cannot bring back a sensor which that has removed. It also gave way where the sensor was still registered, although it then only fills in what no write has given.

**Fix.** Rows that were overtaken get a second try that takes no place in the order of writes. It completes those that are registered, and adds none.

**Test.** `RegisteredBeforeRestoreTest.aLaterImportKeepsOutNoFieldAndALaterRemovalStands`.

**Cost.** One more round for such rows.
