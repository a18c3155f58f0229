# A reading lent its freshness to an older forecast

**How it showed.** A dock that read 0 during a large listing was predicted for `gte=20`, and a first reading was verified with no probability.

**Cause.** A search forecasts its scope, and labels it later from the rows as they are then.

**Fix.** The scope keeps a stamp of each sensor's evidence from just before its forecast, and `Labeller` forecasts again where that has changed. The writer
publishes a reading's time after dropping the cached forecast, and `ArmedOdds` ignores an arm that is older than the reading.

**Test.** `ReadingDuringSearchTest` fails without the fix.

**Attack.** An independent check applied readings between the two steps of a `top`. Each row was right, but [the answer came back short](top-comes-back-short.md), which is fixed.
Another had one thread apply 384,000 readings and reports, each against the last, while a second made 150,000 searches. No sure label was on the wrong side, or without a probability.

**Cost.** Eight bytes and two reads for each sensor in a scope.
