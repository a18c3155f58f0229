# A lone server that restarts after a step back of 4 s drops the dates of all pushes, even of those made since the step (open)

An independent check found it on real processes, and `lab/bugs/writes/restart_after_small_step_blinds_sensors.py` shows it. The cause comes from reading the code.

**Promise:** P108, and docs/operating/runbooks/wrong-clock.md: "A step back of up to 5 s leaves pushes their dates".

**Steps:** one server runs under libfaketime, 4 s ahead. A dock pushes, the clock is put right, and another dock pushes. Both match. The server is restarted, which the runbook names as the way to make it follow the mended clock.

**Expected:** both still match. Got: both are unchecked, with no probability.

**Cause:** ServerClock.judge counts `setBackAlone` as a great loss (lostMuchNanos), whatever the size of the step.

**What was tried.** No fix yet. The script is expected to fail.
