# After an upgrade, a renamed sensor dropped its pushes and history

**Found by** an independent check of the fixes, with `lab/bugs/recovery/finalize_drops_readings_of_edited_sensors.py`.

**How it showed.** Two docks were renamed under 0.3.0 before their first reading. A push and a history from 30 s after the upgrade was finalized were acknowledged, and counted for nothing.

**Cause.** `UnrecordedMoves` took them for sensors that 0.1.0 had moved, in a cluster that 0.1.0 never ran. It dated the move by the shard's first entry of the new version, which a quiet shard logs late.

**Fix.** The leader says in its entry whether the cluster has an id, as all have that a later release created. If so, no move is presumed. A leader also logs an entry as soon as the version is in use.

**Test.** `ReleasedClusterTest.shouldPresumeAMoveOnlyUpToTheFinalizationAndOnlyIfMovesWentUnrecorded`.
