# A gauge whose first reading is a flood is forecast to rise again

**How it showed.** An independent check of [the fix for early reporters](early-reporter-rises-twice.md) added 20 gauges during a flood of 2 m. They were expected at 4.3 m, and rejected for "under 2.5". 0.5.0 has it too.

**Cause.** By reading, both guards of that fix need a reading from before the move.

**What is left.** No fix has been tried yet.

**Test.** `lab/bugs/labels/new_gauge_rises_twice.py` is expected to fail.
