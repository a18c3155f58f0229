# A device forgot the past hour of a sensor that joined it

**Who found it.** An independent check of 0.3.0, with `adb4a9b2:lab/bugs/budget/joining_a_device_forgets_the_hour.py`.

**How it showed.** A station's one sensor was read three times, and then declared with 29 others as one device. The station had 32 contacts in a minute.

**Cause.** The sensor claimed only its new share. What it had spent before was held nowhere.

**Fix.** Its share is marked as `joined` for an hour, and any other share that rises beside it rests for one. See [the design](../a-devices-past-hour.md).

**Test.** `PastHourOfADeviceTest.followsASensorThatJoinsTheDevice`, also for a share of 0, a removal in between and a renamed device.
