# A step back of 3 s in a lone server's clock throws away the acknowledged pushes of sensors that cannot be read, and repeating those pushes does not bring them back (open)

An independent check found it on real processes, and `lab/bugs/writes/small_step_blinds_pushed_sensors.py` shows it. The cause comes from reading the code.

**Promise:** P108 (an acknowledged push survives, is safe to repeat, and labels follow it) and P25.

**Steps:** one server runs under libfaketime, 3 s ahead. Three docks with no budget push 12, 0 and "out of service", taken two minutes ago by a true clock. The server's clock is put right, as by NTP. The source then repeats its pushes.

**Expected:** a match and two rejections, since no wrong clock dated anything. Got: all three are unchecked, also after the repeat, which is acknowledged as `unchanged`. They stay so until each has a new value, which for a sensor that pushes on change may take hours.

**Cause:** Misdating.undate drops every date, also one that a source gave and that is minutes before the step. Pushes.takeRepeat revives only a push that is still dated.

**What was tried.** No fix yet. The script is expected to fail.
