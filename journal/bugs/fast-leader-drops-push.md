# A leader that was 1.5 s ahead dropped a later push

**Found by** an independent check of the fixes, with `adb4a9b2:lab/bugs/writes/fast_leader_drops_later_push.py`.

**How it showed.** A dock pushed 0 half a second after it was verified. The push was acknowledged, and the dock stayed a match.

**Cause.** A read is dated by its leader's clock, which may be 2 s ahead unnoticed. The push, dated by a true clock, seemed surely earlier.

**Fix.** A push that arrives after an answer, differs from it, and is dated under 2 s before it leaves the sensor unchecked. With true clocks that costs a good read in the same rare case.

**Test.** `ReadingOrderTest.aLeaderThatIsAheadDropsNoPushFromJustAfterASample`.

**What that left.** A push that was saved while the answer was on its way still lost. Under a leader that was behind, a delayed push could replace a later read or report. Allowing 2 s everywhere was tried: it kept reads from verifying under true clocks, and failed two cases of `PushesTest`.

**The second fix: measure the error.** Servers already ask each other for the time every 2 s. `Offsets` takes the middle of their answers, and the leader logs how far it is from that. The interval of each read and report grows by as much, on that side alone.
With clocks that agree within 10 ms and a round trip, nothing changes. A push that its receiving server finds ahead may also be up to 2 s later than its arrival.

**Tests.** `TrueOrderTest.theOrderHoldsUnderALeaderWhoseClockIsOff` and `PushesUnderSmallErrorsTest.shouldKeepAReadAgainstAnEarlierPushWhicheverServerIsBehind`.

**Limit.** If a lone server, or most servers alike, are off, the cluster sees just what it would if the sender's clock were off the other way.
