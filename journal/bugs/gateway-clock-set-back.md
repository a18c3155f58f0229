# A gateway whose clock was set back took stored samples for younger

**How it showed.** Found by reading the code, in a search for twins of [the wrong ages](ages-after-wrong-clocks.md). After a gateway's wall clock was set back by a minute, a sample that its device had dated a minute ago passed
for one taken on request, and so could verify a match. Any other was a minute too young.

**Cause.** The reference gateway held a device's dates to the machine's wall clock alone.

**Fix.** It takes the later of that and a steady clock, which ignores a step for 15 minutes, as a server's does. After that, or from a start with a wrong clock, a gateway has nothing to tell it the time.

**Test.** `DeviceRadioTest.aStoredSampleIsNoYoungerForAStepBackOfTheGatewaysClock` failed before the fix.

**Checked.** A tester set a real gateway's clock back by 60 s, and both stored samples that it then read kept their age. After a gain of 600 s both were verified: the steady clock ignored a gain too, so for 15 minutes after one it was behind and guarded nothing. It now takes every gain, unless that only undoes a step back.
Three cases of `SampleClockTest` failed before. A second tester ran that script again, and then with five steps back and forth after the gain. No stored sample was verified, and the two that were read each time had ages of 62 s and 82 s.

**Cost.** If the step put right a clock that was ahead, however briefly, replies that carry a time count as older by that much, and verify nothing, for up to 15 minutes more.
