# A leader that was 1.5 s ahead dropped a later push

**Found by** an independent check of the fixes, with `lab/bugs/writes/fast_leader_drops_later_push.py`.

**How it showed.** A dock pushed 0 half a second after it was verified. The push was acknowledged, and the dock stayed a match.

**Cause.** A read is dated by its leader's clock, which may be 2 s ahead unnoticed. The push, dated by a true clock, seemed surely earlier.

**Fix.** A push that arrives after an answer, differs from it, and is dated under 2 s before it leaves the sensor unchecked. With true clocks that costs a good read in the same rare case.

**Test.** `ReadingOrderTest.aLeaderThatIsAheadDropsNoPushFromJustAfterASample`.

**Limits.** If such a push is saved while the answer is still on its way, the answer wins. Disputing that too was tried: it kept a read from verifying beside a push from a second before it, which two cases of `PushesTest` require.
Under a leader that is behind, a delayed push from up to 2 s before a read can replace it. Disputing that would hide every changed push in the 2 s after a read, and was not tried.
