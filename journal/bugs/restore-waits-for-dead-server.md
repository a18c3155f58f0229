# A restore failed beside a dead server, and left every answer incomplete

**How it showed.** It was an independent check's lead, and the simulation showed it. With `dead_after_s=600` and a dead server, the first step of `restore` failed after 30 s, with the restore marked as under way.

**Cause.** The start and the end of a restore each waited until every server had heard of it or was marked as down.

**Fix.** Each waits about 3 s. If a server has not heard of the start by then, the shards are closed to its older map, so its answers are incomplete. One that misses the end only calls its answers incomplete until it hears.

**Test.** `RestoreTest.shouldFinishBesideASilentServerThatIsNotYetTakenForDead` fails without the fix. `shouldGiveNoCompleteAnswerFromAServerThatTheRestoresStartDidNotWaitFor` fails with the short wait alone.

**Checked.** An independent check restored on three real servers with `dead_after_s=600`, once with one cut off and once with one paused through the start. Both finished, and none of that server's 1,671 answers was complete but short.
With only the link between two servers cut, the start failed after 36 s through one of them, in 2 runs of 2. In the run that went on, answers stayed incomplete after the link was mended.

**Cost.** One more entry in each shard's log, if a server is silent.
