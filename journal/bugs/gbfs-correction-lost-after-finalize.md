# After an upgrade is finalized, a feed cannot correct its earlier pushes

An independent check of the connectors found it on real processes, and `lab/bugs/connectors/gbfs_correction_lost_after_finalize.py` shows it.

**Cause.** No push from before has an `as_of`, so the feed's own passed for another source's.

**Fix.** Finalizing marks each sensor's last push as of unknown source. An earlier-dated statement that differs from it makes the sensor unchecked until its next report.
Replacing the push was rejected, since it may be an operator's closure. The cost is that such a closure turns unchecked too.

**Test.** `RestatementsTest`.
