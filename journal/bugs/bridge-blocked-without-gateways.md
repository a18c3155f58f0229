# One unknown id stopped the bridge in a cluster with no gateways

**Found by** an independent check of the clients and connectors: `adb4a9b2:lab/bugs/connectors/bridge_blocked_without_gateways.py`.

**How it showed.** Nothing more was saved, and the log said to restore a backup.

**Cause.** A cluster with no gateways [counted as awaiting its restore](bridge-backlog-lost-before-restore.md), though sensors that only push need none.

**Fix.** Such a cluster now asks its directory whether it has any row. We first looked for shards in the metadata, but every kind has one from the start.

**Test.** `MqttRestartsTest.onlyAnEmptyClusterTellsTheBridgeToKeepItsReadings`.
