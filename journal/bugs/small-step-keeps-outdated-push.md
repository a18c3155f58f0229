# After a small step back, a dock matched against its later push

**How it showed.** An independent check of the order of readings found it on a real server, with `adb4a9b2:lab/bugs/writes/small_step_keeps_outdated_push.py`.
A source shared the server's clock, which was put back by 4 s between a push of 12 and one of 0. The 0 was acknowledged and dropped, and the dock stayed a sure match.

**Cause.** [An earlier fix](small-step-blinds-pushed-sensors.md) lets pushes keep their dates through a step of up to 5 s. The second push stated the earlier time.

**Fix.** If a sensor's last push is dated within 10 s of the step, one that differs and seems up to 5 s earlier disputes it. The sensor is unchecked until its next push.
Taking the dates from all pushes of the last few seconds was the other option. It would also blind sensors that never sent such a push.

**Cost.** A push from those seconds that truly was the earlier one, and comes late or again, has the same effect.

**Left.** The step's time is that of its entry in the log. If the shard has no leader for some seconds after the step, the later push can still be dropped.

**Test.** `PushesUnderSmallErrorsTest.shouldDoubtAPushAgainstOneThatASmallStepBackMayHaveDatedEarlier`.
