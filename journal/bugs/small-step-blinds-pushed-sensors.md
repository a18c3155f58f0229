# A step back of 3 s in a lone server's clock throws away the acknowledged pushes of sensors that cannot be read, and repeating those pushes does not bring them back

An independent check found it on real processes, and `adb4a9b2:lab/bugs/writes/small_step_blinds_pushed_sensors.py` shows it. The cause comes from reading the code.

**Promise:** P108 (an acknowledged push survives, is safe to repeat, and labels follow it) and P25.

**Steps:** one server runs under libfaketime, 3 s ahead. Three docks with no budget push 12, 0 and "out of service", taken two minutes ago by a true clock. The server's clock is put right, as by NTP. The source then repeats its pushes.

**Expected:** a match and two rejections, since no wrong clock dated anything. Got: all three are unchecked, also after the repeat, which is acknowledged as `unchanged`. They stay so until each has a new value, which for a sensor that pushes on change may take hours.

**Cause:** Misdating.undate drops every date, also one that a source gave and that is minutes before the step. Pushes.takeRepeat revives only a push that is still dated.

**Fix.** A step back of up to 5 s, which is what a push's own time may be off, now leaves pushes their dates (`Contacts.spares_pushes`).
After a greater step they lose them, since their source may have shared the wrong clock. A repeat then gives the date back, unless that was in the future after the step. It deserves the trust of a push that arrives late for the first time.

**Tests.** `PushesUnderSmallErrorsTest.shouldKeepAPushThroughOnlyASmallStepBack` and `ReadingOrderTest.aRepeatGivesAPushItsDateBackUnlessThatWasInTheFutureAfterTheStep`.
The first caught a wrong guess: the doubt that a step back raises is not its size, so a step of 30 s passed for a small one.

**Cost.** If the source did share the wrong clock, a push that it repeats is too young by the step.
