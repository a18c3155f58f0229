# A sensor with a spent budget was called `shard-unavailable`

**Found by** seed 50,313 of `BruteForceTest`, one of 1,000 new seeds.

**How it showed.** In a run with splits, `top` with `confidence=1` took sensors with spent budgets for late, and replaced one with a less likely, verified match.

**Cause.** When a leader could not be reached, the coordinator gave that reason to every sensor that it had asked for, even where the shard's ledger said `budget`.

**Fix.** `Waits.explain` leaves `budget` in place in that case.

**Test.** `BruteForceTest.soDoesTopWhenTheLeaderOfSpentSensorsCannotBeReached` keeps the seed.
