# An LwM2M reply that said that it was old was verified

**Found by.** An independent check of the LwM2M gateway.

**How it showed.** A time of -1,800 in the JSON of version 1.0 verified. So did a base time that was an uptime, was in milliseconds, or was quoted or tagged. Any time in a Read-Composite made the reply unreadable.

**Cause.** Leshan turned each into some date, or dropped it. A date before 2000 was then passed over, as a member that merely happens to be called `time`.

**Fix.** `Senml` takes a time only as an age or as a Unix time in seconds since 2000, and refuses anything else. `Bodies` gives each sensor the time of its own resources.

**Test.** `SamplesTest.everyLabelAndTimeCountsOrIsNamed` and `aKnownValueAndTimeComeBackFromEveryFormat`.

**Cost.** A device whose clock is not set must leave its time out.
