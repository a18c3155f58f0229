# Repeating a push in whole seconds left its sensor unchecked

**How it showed.** An independent check of the order of readings found it on a real server, with `adb4a9b2:lab/bugs/writes/repeat_in_same_second_blinds_sensor.py`.
A dock pushed 0 at 12:00:00.000 and 12 at 12:00:00.400. When both were sent again, it turned unchecked.

**Cause.** [An earlier fix](whole-second-push-dropped.md) lets a push in whole seconds dispute a finer one from that second. Nothing recorded that it had been taken before.

**Fix.** Each sensor keeps one flag beside the time of its last push: whether a push with that whole second has been taken too. Another is then a repeat, and changes nothing. Moves, tombstones and backups carry the flag.

**Cost.** One more narrow column. A device that publishes, leaves its will and publishes again, all within one second and with times in whole seconds, stays out of service until its next reading.

**Test.** `ReadingOrderTest.aRepeatInWholeSecondsDoesNotDisputeWhatFollowedIt`.
