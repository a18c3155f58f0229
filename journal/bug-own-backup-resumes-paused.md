# A restore resumed a gateway that the operator had paused

**How it showed.** Reading the code, and then on a real server. A gateway was paused after a backup. Restoring that into the same cluster with `--old-cluster-stopped`, as a script may always do, resumed it without a word. It was never released.

**Cause.** The option resumed every gateway that ran in the backup, whoever had paused it.

**Fix.** The option does nothing for a cluster's own backup, as the manual has it. Gateways that the cluster lacks are added as they were, and the paused ones are named.

**What failed first.** The first attempt passed.

**Test.** `RestoreAccessTest.aClustersOwnBackupResumesNoGatewayThatTheOperatorPaused` fails without the fix.

**Checked.** A tester restored a real server's own backup four times, three with the option, and one of those after a kill. The paused gateway stayed paused and was named each time, and two removed gateways came back as they had been. In a new cluster with the same credentials, the gateway was added paused, and the option resumed it.

**Cost.** None.

**What is left.** For another cluster's backup the option still resumes all that ran in it, since the command cannot tell who paused them. Every backup counts as another's in a cluster that 0.1.0 created.
No fix was tried. `RestoreMishapsTest.aTakeOverThatIsRunAgainResumesNoGatewayThatTheOperatorPaused` is expected to fail.
