# A spare with sensors of its own read the live cluster's

**Who found it.** An independent check of 0.3.0, with `adb4a9b2:lab/bugs/operating/spare_reads_after_second_restore.py`.

**How it showed.** A second restore without `--old-cluster-stopped` left a gateway running, and the spare read its sensor after 260 s.

**Cause.** Gateways that were there already were paused only in a cluster with no sensors, which stood in for "this is a spare".

**Fix.** Without the option, every gateway that another cluster's backup names is paused, also one that the backup has as paused. The command names them.

Refusing the restore would spare a cluster in service a pause, but would make a spare's routine restore fail. Remembering which clusters have stopped needs a new field, and does nothing for those without an id.
The cost is that a cluster which has taken over must give the option again with each of its predecessor's backups, and one that 0.1.0 created with every backup.

**Test.** `SpareClusterTest`. The fault was in the command, which the simulation does not run; `SecondClusterTest` shows there that a paused gateway is not used.
