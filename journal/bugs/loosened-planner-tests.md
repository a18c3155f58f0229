# Three tests of the planner had been loosened

**How it showed.** Each was put back as it first was, and run.

| Test | With its first bounds | Fix |
|---|---|---|
| `MultiplierTest`: the second day uses 0.9 of its allowance | It used 0.88 where a payment of 60 would do, since the floor was 100 | The floor is 90 |
| `MultiplierTest`: the margin grows by 0.05 | Passed | None |
| `QualityTest`: a cold start, within 25% | Passed: ours is 1% low, and the poller's 9% | None. The case with history stays beside it. |
| `PlannerTest`: an idle town has audits, and 200 to 1,600 sentinel reads | It had 707 sentinels, and no audit | A sensor that nobody asks about is drawn by lot after 6 hours, once in 72 |

The payments that `MultiplierTest` tries stay at today's 60 to 1,800. Its first 10 to 300 were in another unit.

**What failed first.** Drawing from one hour on read sensors that another case of `PlannerTest` wants left alone for three.

**Checked.** No independent check has tried to break it yet.

**Cost.** The lot is under 0.014 contacts an hour for an idle sensor. A kind whose payment rests on the floor pays a tenth less.
