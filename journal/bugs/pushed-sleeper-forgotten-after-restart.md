# A restart forgets a sleeper whose reading was pushed

**How it showed.** An independent check of [the fix for sleepers](sleeper-forgotten-after-edit-or-restart.md) restarted a server with three listed sleepers that had pushed. They got no read, and their readings expired.

**Cause.** By reading, `Planning.onPush` does not presume that a sleeper was listed, as `onReading` does.

**What is left.** No fix has been tried yet.

**Test.** `lab/bugs/labels/sleeper_that_pushed_forgotten_after_restart.py` is expected to fail.
