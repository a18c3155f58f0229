# A restore gave up at an overload, and did not say what it left

**How it showed.** Leads from three independent checks, each shown by a test with a real server behind a proxy. One 429 ended a restore, unless it was for a batch of sensors. A restore that a refusal stopped printed only that, though every answer stayed incomplete.
And after a lost reply, `restore --abandon` said that no restore was under way.

**Cause.** Only batches were repeated after an overload, though another restore's batches can leave no room for any step. The other two cases had no message of their own.

**Fix.** Every step is repeated as a batch is, for up to a minute. A restore that stops says that it may be unfinished, and how to go on. After a repeat, `--abandon` says that an earlier try may have done it.

**What failed first.** Nothing.

**Test.** In `InterruptedRestoreTest`, `aRestoreWaitsForAnOverloadedServerAtEveryStep`, `aRestoreThatIsStoppedSaysHowToGoOn` and `abandoningARestoreDoesNotDenyItThoughTheFirstReplyIsLost` fail without the fix.

**Checked.** In an independent check's one restore that stopped at a refused row, on a real server, the command said that it might be unfinished and gave both ways on. An overload was not tried.

**Cost.** None.
