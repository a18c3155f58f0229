# Telling samples from a log of changes

**The problem.** Two ordinary files inverted a kind's forecasts: [one with a heartbeat](bugs/heartbeat-log-inverts-forecast.md), and [one with stays of similar length](bugs/change-log-inverts-forecast.md).
We drew 300 random fleets of states and counts for each of seven ways of recording (`RandomLogsTest.misread`), and counted those in which over a tenth of the sensors were misread.

| Recording | 0.3.0 | Now |
|---|---|---|
| Changes alone | 63 | 0 |
| Changes, and a heartbeat by the clock | 300 | 0 |
| Changes, and a heartbeat after silence | 24 | 0 |
| Changes, some sent again within seconds | 296 | 0 |
| Polls, polls with losses, and samples at random times | 0 | 0 |

**Options.** Only the last was built.

- Always hold a value until the next row. That cannot invert, but samples an hour apart would teach that nothing changes for 59 minutes.
- Always require an option. That breaks every import that works today.
- Loosen the tenth. With frequent heartbeats half of the early rows are repeats, as among sparse samples, so no threshold separates them.
- Test what samples must do. They are taken whatever the value does, so an early one cannot be likelier to differ than a late one, and their repeats keep to no clock of their own. The counts are taken within each sensor and then added, so that a busy sensor with short gaps does not pass for a log. Busy hours need [the same care](bugs/slower-night-polls-pass-for-log.md).

**Late repeats.** A log whose changes were sent again 2 to 30 minutes later passed for samples, or was refused, in 7 of 20 fleets, and in 19 of 20 with a heartbeat. See [that bug](bugs/late-repeats-pass-for-samples.md).

**What is left ambiguous.** Evenly spaced states that mostly differ may be a timer's log or slow samples of a cycle. They are refused until `--rows` settles it. Even as declared samples they would teach a flip at once, so each change is put at a random moment in its gap.

**Cost.** Such a file needs an option that it did not need before. A continuous value that is logged when it has moved by a threshold, and is not rounded, still counts as samples.
