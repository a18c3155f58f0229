# A spare that took over read before its budgets counted as spent

**How it showed.** A tester found it, on real servers. A spare had been restored minutes before, so its ledgers were full again. With one of its servers silent, `restore --old-cluster-stopped` exited with 0, and all 60 sensors
had a fourth contact within 71 s of the old cluster's first. Ctrl-C did the same.

**Cause.** The command resumed the gateways, and only then had every budget counted as spent. Two surveys of the servers lay between.

**Fix.** It resumes them after that step has succeeded.

**Test.** `BackupFilesTest.aRestoreThatCouldNotCountTheBudgetsAsSpentResumesNoGateway` fails without the fix.

**Checked.** Not yet.

**Cost.** None.
