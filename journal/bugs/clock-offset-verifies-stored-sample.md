# A stored sample was verified if its device's clock was as far ahead as it was old

**How it showed.** An independent check, with a real server and the reference gateway, had devices sample once a minute and send that time, by a clock that was 20 s fast. Or the gateway's was 20 s slow. Of 1,644 that were read, 10 were verified on samples that were 21 s old.

**Cause.** A time between the request and the reply counted as measured on request. That compares two wall clocks.

**Fix.** Such a time verifies nothing if the reply's `Date` is ahead of the gateway's clock. Nor does the first such time after one that was over 1 s ahead or 5 s behind: a device that measures on request hits the window every time, and one with a stored sample by chance.

**What failed first.** `Date: yesterday` made the first attempt throw, which an older test showed.

**Test.** Three cases of `DeviceClockTest`, and `DeviceRadioTest.aTimeThatLooksLikeNowVerifiesNothingIfTheDevicesDateIsAhead`, fail without the fix. In three runs of the check's script, none of 1,928 devices that were read was verified.

**Checked.** An independent check reran the script with devices 20 s fast, and with the gateway 20 s slow: none of 1,262 that were read was verified. Ten devices with a right clock that measure on request still verified, and five whose `Date` was 20 s ahead of their `time` did not. The open case, a first reply with no `Date`, was not tried.

**Cost.** A device that measures on request loses one verification after a reply with a stray time.

**What was left in 0.2.0.** That was an open bug. With no `Date`, as over CoAP, a sample can still verify if the reply that hits the window is the device's first since the gateway started, or the second to do so with no stray time between. So it can if the clock is ahead by under a second or two, which a `Date` may not show; the sample is then as much older.
A device that measures on request by a right clock sends the same bytes, and the tutorial promises that it verifies. Only giving that up would close it. `DeviceClockTest.aFirstReplyOf20SecondsAgoFromAClockThatIsAsFarAheadVerifiesNothing` was expected to fail.

**Outcome.** Closed by giving that up: see [declared replies](../declared-replies.md). A reply with a time verifies only if the device list says `measures_on_request`, and `DeviceClock` is gone. The test is now an ordinary one, and passes.
