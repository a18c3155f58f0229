# An earlier push won after a restore

**How it showed.** An independent check of the operator's tools found it on real servers, with `lab/bugs/operating/earlier_push_wins_after_restore.py`.
A dock whose clock was 3 s ahead pushed 20 and then 0. After a restore, a repeat of the 20 made it a match.

**Cause.** Such a push is dated by its arrival, and a backup did not hold the time that it stated.

**Fix.** The `order` of each sensor in a backup holds that time.

**Test.** `PushesAcrossLivesTest.shouldKnowARepeatFromAClockThatIsAheadAfterARestore`.
