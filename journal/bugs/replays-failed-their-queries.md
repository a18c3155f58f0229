# Replays failed nine queries in ten

**How it showed.** A day's replay ended with 459,128 of 518,547 queries failed, each after 5 s of retries. The release did not have this fault.

**Cause.** A replay sends the answers that nobody judges without their rows. Since [unchecked-replies](unchecked-replies.md) the Java client refuses an answer with fewer rows than it counts.
The retries also swelled the demand, so any figure from a replay of over 40 clients between the two fixes is void. The suite's replays judged every client.

**Fix.** Such answers lose their counts too.

**Test.** `ReplayTest.answersThatNobodyJudgesReachTheirClientsToo`, which fails without the fix.

**Checked.** No independent check has tried to break it yet.

**Cost.** In a replay only judged queries can count as `large`.
