# A few sensors that push often make new ones too sure

**How it showed.** An independent check of [the fix for new sensors](new-sensor-sure-without-evidence.md) had five quiet sensors of 105 push every 5 s. New sensors' sure labels stated a risk of 0.007, and 0.099 were wrong. With 0.5.0 those figures are 0.028 and 0.036, so the fix made this fleet worse.

**Cause.** By reading, `KindSwing.learn` averages over readings, and not over sensors.

**What is left.** No fix has been tried yet. A reading could be weighted by the time since its sensor's last. We kept the first fix, since the fault that it cures shows in ordinary fleets.

**Test.** `lab/bugs/labels/frequent_pushers_make_new_sensors_sure.py` is expected to fail.
