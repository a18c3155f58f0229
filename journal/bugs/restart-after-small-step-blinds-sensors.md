# A lone server that restarted after a step back of 4 s dropped the dates of all pushes

**Found by** an independent check on real processes, with `lab/bugs/writes/restart_after_small_step_blinds_sensors.py`.

**How it showed.** A lone server was 4 s ahead. A dock pushed, the clock was put right, and another dock pushed. Both matched.
The server was restarted, as the runbook advises, and both were unchecked. The runbook promises that a step back of up to 5 s leaves pushes their dates.

**Cause.** A server that found its clock set back at its start kept only that fact, and not the size. So every such step counted as a great one.

**Fix.** `CarriedTime` gives the most that the step can have been, with the uptime's drift. It is held to the same 5 s as a step under a running server.

**Cost.** If the source shared the wrong clock, its pushes are up to 5 s too young, as after a step with no restart. Reads lose their dates a second time at the restart, as before.

**Test.** `PushesUnderSmallErrorsTest.shouldKeepAPushThroughARestartAfterOnlyASmallStepBack`.
