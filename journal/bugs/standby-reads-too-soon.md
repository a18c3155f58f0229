# A spare that took over read before its budgets counted as spent

**How it showed.** An independent check found it, on real servers. A spare had been restored minutes before, so its ledgers were full again. With one of its servers silent, `restore --old-cluster-stopped` exited with 0, and all 60 sensors
had a fourth contact within 71 s of the old cluster's first. Ctrl-C did the same.

**Cause.** The command resumed the gateways, and only then had every budget counted as spent. Two surveys of the servers lay between.

**Fix.** It resumes them after that step has succeeded.

Reading the code showed a twin: `gateways resume` on the spare never took that step at all. The map now notes the gateways that a restore paused, and a server has every budget counted as spent before it resumes one.

**Test.** `BackupFilesTest.aRestoreThatCouldNotCountTheBudgetsAsSpentResumesNoGateway` failed without the first part, and `SecondClusterTest.shouldCountBudgetsAsSpentWhenTheOperatorResumesTheGatewayByHand` fails without the second.

**Checked.** An independent check reran the script that showed it, with one server silent: the spare made no contact. `gateways resume` of a gateway that the restore had added gave none either, in 2 runs of 2.
But a gateway that was on the spare, paused, before the restore is not noted. In both runs, resuming it read all 60 of its sensors, with a fourth contact within 59 s.

**Cost.** Each resumption of such gateways holds back all of the cluster's reads for 260 s, so resume them together. Every write of a gateway reads the map once more.
