# A log whose changes were repeated much later passed for samples

**Found** by reading the code, and listed as a known issue.

**How it showed.** Bays sent some or all of their changes again, 2 to 30 minutes later. The rows were misread or refused in 7 of 20 fleets, and in 19 of 20 with a heartbeat. The manual says that a log may have repeated messages.

**Cause.** A repeat was set aside only if it came within a tenth of the sensor's longer gaps. Later ones looked like samples that found no change.

**Fix.** Repeats are also set aside if they follow changes by one delay, to within 2 s, and the changes themselves keep to no period. Polls fail the second test, since their changes come on the polls' own schedule. No fleet is now misread.

**What is left.** Repeats after long delays that vary are still like samples. They need `--rows changes`.

**Cost.** Two more sorts of each sensor's rows in an import.

**Test.** `RandomLogsTest.soIsOneThatIsSentAgainMuchLater` failed without the fix.
`soIsOneWhoseRepeatsComeAfterLongDelaysThatVary` is an expected failure. Each change comes again after 2 to 30 minutes, and 4 of 20 fleets are misread or refused.
