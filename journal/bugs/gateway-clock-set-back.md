# A gateway whose clock was set back took stored samples for younger

**How it showed.** Found by reading the code, in a search for twins of [the wrong ages](ages-after-wrong-clocks.md). After a gateway's wall clock was set back by a minute, a sample that its device had dated a minute ago passed
for one taken on request, and so could verify a match. Any other was a minute too young.

**Cause.** The reference gateway held a device's dates to the machine's wall clock alone.

**Fix.** It takes the later of that and a steady clock, which ignores a step for 15 minutes, as a server's does.

**Test.** `DeviceRadioTest.aStoredSampleIsNoYoungerForAStepBackOfTheGatewaysClock` failed before the fix.

**Checked.** An independent check set a real gateway's clock back by 60 s, and both stored samples that it then read kept their age. After a gain of 600 s both were verified: the steady clock ignored a gain too, so for 15 minutes after one it was behind and guarded nothing. It now takes every gain, unless that only undoes a step back.
Three cases of `SampleClockTest` failed before. A second check ran that script again, and then with five steps back and forth after the gain. No stored sample was verified, and the two that were read each time had ages of 62 s and 82 s.

**Cost.** If the step put right a clock that was ahead, however briefly, replies that carry a time count as older by that much, and verify nothing, for up to 15 minutes more.

## A clock that is behind from the start

After those 15 minutes, or after a start with a slow clock, nothing told a gateway the time. Its stored samples were too young by the error.

**Fix.** Each request now has the server's time, unless that server is unsure of it. A gateway that is over 2 s behind goes by the latest time that it was given in the last 30 s. A request that is held up can only give too early a time, which changes nothing.
A gateway or a server of 0.3.0 ignores the field, and then has the old behaviour.

| Option | Verdict |
|---|---|
| The server adds the gateway's error to each age | It cannot tell an age that was worked out from a date from one that the device stated. |
| The gateway takes the servers' time in both directions | A lone server that is behind would make samples too young. |

**Cost.** If the servers are the ones that are ahead, or a device shares its gateway's slow clock, replies that carry a time count as older by the difference. Over 5 s, they verify nothing. A request grows by 8 bytes.

**Tests.** `DeviceRadioTest.aStoredSampleIsNoYoungerForAClockThatWasBehindFromTheStart`, `ServersTimeTest` and `TimeForGatewaysTest`.
