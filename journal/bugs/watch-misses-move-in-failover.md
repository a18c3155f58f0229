# A watch missed a move made while it changed servers

**How it showed.** An independent check of the clients found it (`adb4a9b2:lab/bugs/clients/watch_misses_move_in_failover.py`). With `fields=distance_m`, a dock stayed at 111 m after it had moved to 1,667 m.

**Cause.** Two snapshots were compared by `lat` and `lon`, which the app had not asked for.

**Fix.** Rows without a place are compared by `distance_m` or `along_m`.

**Test.** `WatchFailoverTest.aMoveBetweenTwoServersShowsInTheDistanceAlone`, and the same in `watch.test.js`.
