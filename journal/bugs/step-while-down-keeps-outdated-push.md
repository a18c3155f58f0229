# After a small step back during a stop, a later push was dropped

**Found** by an independent check of the clients, with `lab/bugs/writes/step_while_down_keeps_outdated_push.py`. No release had this.

**How it showed.** A lone server and a source shared a clock that was 4 s ahead. The source pushed 12, the server stopped, and the clock was put right. The dock emptied, and its push was dated 2.5 s before the last. After the restart it was acknowledged, and the dock stayed a match.

**Cause.** Such a push casts doubt only if the last one is from around the step. The step was dated by the entry that logged it, which came after the restart.

**Fix.** Any push from before that entry may be from around the step.

**A lead that held.** The doubt has no limit in time, and needs none. It is about two dates, whenever the second push arrives, and it ends as soon as the sensor says something later:
see `ReadingOrderTest.aPushFromAroundASmallStepCastsDoubtOnlyUntilSomethingLaterIsKnown`.

**Cost.** After a small step, a late push that differs and is up to 5 s older than a sensor's last from before the step leaves it unchecked until its next value.

**Test.** `ReadingOrderTest.aSmallStepThatIsFoundLongAfterItStillCastsDoubtOnAPushFromAroundIt` failed before the fix.
