# A restore resumed a gateway that the operator had paused

**How it showed.** Reading the code, and then on a real server. A gateway was paused after a backup. `restore --old-cluster-stopped`, as a script may always run it, resumed it without a word. It was never released.

**Cause.** The option resumed every gateway that ran in the backup. Nothing recorded who had paused one.

**Fix.** The map lists the gateways that are paused only because of a restore, and the option resumes just those, in one conditional write (`GatewayWrite`). It names the rest.
A gateway leaves the list when the operator resumes it, or says to pause it. A change of its address or rate leaves it there. For a cluster's own backup the option does nothing.

**What failed first.** The first fix only made the option do nothing for a cluster's own backup. That held when an independent check restored one four times on a real server, but left other clusters' backups, and every backup in a cluster that 0.1.0 created.
The list at first lacked a gateway that another cluster's backup had as paused, so a later backup in which it ran did not resume it. An independent check found that on a real server.

**Test.** `RestoreMishapsTest.aTakeOverThatIsRunAgainResumesNoGatewayThatTheOperatorPaused` and `aTakeOverResumesOnlyWhatARestorePausedAndTheOperatorDidNot` fail without the list. `aTakeOverResumesAGatewayThatAnEarlierBackupHadAsPaused` fails without the last part. `RestoreAccessTest` has the cluster's own backup.

**Checked.** On a real server, after a restart, `--old-cluster-stopped` left paused the two gateways that an independent check had paused, and resumed the other three, one with a changed address. A second run left alone one that was paused in between. It also left paused a gateway that only an earlier backup had paused, in 2 runs of 2; that is mended above.
On three real servers, twice, an independent check restored an earlier backup and took over with a later one. Gateways that only the earlier one had paused were resumed, also after a change of rate. Those that the later one had paused, or that the operator had paused on the spare, stayed paused, also when the takeover was run again. The script that showed the gateway left paused passed.

**Cost.** A field in the map, and `POST /v1/restores/current/gateways`. A gateway that an earlier, unreleased build paused is not on the list, so the operator must resume it.
