# A backlog was lost between create and restore

**Found by** an independent check of the connectors: `adb4a9b2:lab/bugs/connectors/bridge_backlog_lost_before_restore.py`.

**How it showed.** A running bridge acknowledged 200 messages that the new, empty cluster had refused.

**Cause.** "No sensor has this id" was final, though the sensors were about to be restored.

**Fix.** A cluster with no gateways says that it is empty, and the uploader then keeps trying. Holding the push on the server would have made a first `harbinger push` wait 30 s for its error.

**Test.** `PushQueueTest.aClusterThatAwaitsItsRestoreConfirmsNothing`, `MqttRestartsTest.onlyAnEmptyClusterTellsTheBridgeToKeepItsReadings`.

A sensor that is "missing since a recovery" was the same mistake. Its message now waits too, and holds up the bridge until the restore is done or abandoned.
