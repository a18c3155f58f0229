# A backup that was tried on a spare server disturbed the real cluster

**How it showed.** The spare's first read cancelled an arm, and the real cluster predicted an empty dock at 0.999 for three hours. Together they made 56 contacts in an hour.

**Cause.** A restore added gateways running, and a gateway obeys any server with the credentials.

**Fix.** A gateway that is added during a restore starts paused. `restore` resumes it only for the cluster's own backup, or with `--old-cluster-stopped`. In a cluster without sensors it
also pauses the backup's gateways that were there already. The gateway protocol cannot tell clusters apart, so an operator who resumes them beside a live cluster is not stopped.

**Test.** `SecondClusterTest`, whose two cases fail without the fix, and `BackupFilesTest`.

**Checked.** An independent check restored real backups on a spare server. The gateway stayed paused through a second restore, and ran only with `--old-cluster-stopped`. [The older commands](older-command-backup.md) knew nothing of that, and are now refused.

**Cost.** Moving to a new cluster needs the option.
