# Old rules behind one door

**The problem.** A replica may have to apply an entry of any release since 0.1.0, and reach the state that the release did. Those rules lay inside today's: thirteen classes of the shard called eight old ones directly, or read the record of arms.
Nobody could tell which lines must never change. The plan was a package of their own, which today's code would enter in one place, by the entry's version.

| Option | Verdict |
|---|---|
| A frozen copy of all that applies an entry, chosen by version at the top of `apply` | The only way to have truly one place. But an old entry runs mostly the same code as a new one, so it copies about 3,000 lines, and the next release copies them again. |
| Move the old classes to a package, and call them from where they are called now | They work on the fields of `ShardState`, and on helpers of `Readings` and `Pushes`. All of those would become public, and the two packages would form a cycle. |
| Convert every old log to a snapshot first | A replica of 0.4.0 cannot be told to take one, and must be able to run beside this release. |
| **One class that names every step, and a test that keeps all others out** | Chosen. |

`OldRules` is that class for the shard, and `ArmLiabilities` for the directory and backups. The halves of `Readings` and `LostLedgers` that only arms need became `ReportReadings` and `ArmLiabilities`.
`ArchitectureTest` fails if any other class calls `core.arm` or one of the nine old classes of the shard.

**What this does not do.** The door has about 30 steps, not one. Rules that differ by a line or two still ask `state.uses(...)` or `state.saferRules()` where they stand. `Comparison` and `ModelComparison` stay outside, since they log entries today.
The forecasts keep their old rules in `core.forecast`, behind `LearningRules`. What guards all of these is `ReleasedLogTest`.

It changes no behaviour. The logs of all five releases reached the same states before and after, as did twelve more logs of 0.4.0 for each family.
