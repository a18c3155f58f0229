# One damaged bit turned a lone server's cluster version to 0

**How it showed.** An independent check of replication found it (`adb4a9b2:lab/bugs/replication/damaged_server_file_lowers_version.py`). Every push got a 503 while `status` said healthy.

**Cause.** The version was only in the `server` file and in other servers' frames. A damaged file passed for an empty folder's.

**Fix.** The file holds its contents twice, in different sectors, and a damaged half is rewritten at the start. That keeps the epoch, history and folder id too. 0.3.0 reads the first half and ignores the rest, so no cluster version is needed.
If both halves are lost, a lone server takes the highest version of any entry in its log. That also mends a folder in which 0.3.0 has already saved the 0, while such entries remain.

The log alone would not do: after a finalize with no write since, it shows the older version. So a lone server's `upgrade finalize` now logs an entry of the new version before it answers.
A second file would not do either, since a step back to 0.3.0 would leave it out of date.

**Test.** `DamagedServerFileTest`, and `RollingUpgradeTest.shouldKeepALoneServersVersionThoughItsFileIsLostAtOnce`.
