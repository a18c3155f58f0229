# The bridge acknowledged a message before its reading was saved

**How it showed.** An independent check of devices cut the bridge from the cluster, published that a bay was taken, and restarted the bridge. The bay stayed free at 0.998.

**Cause.** With `--date-by-arrival` one connection brings the reading and another the acknowledgement. For a sensor that was flagged as settled, the acknowledgement was queued with no line, and an empty batch needs no cluster.

**Fix.** The flag is deleted. A copy is acknowledged behind its live twin's line, or behind a doubt. [The decision](../one-exit-for-a-message.md) has the design.

**Test.** `IntakeTest.aCopyIsNotAcknowledgedBeforeItsTwinIsSaved`, and that class's random faults. The finder's script holds.
