# A log whose changes were repeated much later passed for samples

**Found** by reading the code, and listed as a known issue.

**How it showed.** Bays sent some or all of their changes again, 2 to 30 minutes later. The rows were misread or refused in 7 of 20 fleets, and in 19 of 20 with a heartbeat. The manual says that a log may have repeated messages.

**Cause.** A repeat was set aside only if it came within a tenth of the sensor's longer gaps. Later ones looked like samples that found no change.

**Fix.** Repeats are also set aside if they follow changes by one delay, to within 2 s, and the changes themselves keep to no period. Polls fail the second test, since their changes come on the polls' own schedule. No fleet is now misread.

**What that left.** Repeats after long delays that vary still looked like samples. Each change came again after 2 to 30 minutes, and 4 of 20 fleets of bays were misread or refused.

**Second fix: ask.** This was the fourth bug in the guess for two states, where a wrong guess inverts the forecast. So a history of two states now needs `--rows`, and the two rules that only served that guess are deleted.

We expected counts to be sound, and they were worse: with the same repeats, every sensor in 20 of 20 fleets of docks was taken for samples.
Nothing in such rows tells them from samples at random times. So rows of any kind need `--rows` if they show no log, keep to no period, have early changes in over 5% of rows, and repeat a value in over 10%.

| Fleets of counts | Before | Now |
|---|---|---|
| A log with late repeats that vary | 20 of 20 misread | All refused |
| Logs with heartbeats, or repeats after one delay; polls, with losses too | Right | Right |
| Polls that slow down at night, on time | 7 of 7 right | 7 of 7 right |
| The same, up to a fifth early or late, or at random times | 13 of 13 right | All refused |
| Samples at random times | 40 of 40 right | 21 right, 19 refused |

We kept the guess for regular samples and for plain logs of other kinds. They are what the manual promised to read, and no fleet of them was misread.

**Cost.** One more option for every history of bays, and for irregular samples. The refusal names it and changes nothing.

**Tests.** `RandomLogsTest.twoStatesAreNeverGuessed` and `oneWhoseRepeatsComeAfterLongDelaysThatVaryIsRefused`.
