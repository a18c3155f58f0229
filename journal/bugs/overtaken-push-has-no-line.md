# An acknowledged push that came behind a later one had no line

**Found by.** Independent checks of the feed, and an audit of what the manual admits.

**How it showed.** Each of these got a 200 that refused nothing, and the feed had neither the reading nor a gap:

- Three samples in one request, newest first. Only the newest was kept, so a flood alert never fired.
- A backlog that was sent in order while its gauge's place was corrected by 3 m. The move turned some entries away, and their second try came behind later ones. Hundreds of samples were lost.
- A peak whose server died, and which was sent again after the gauge's next push.

**Cause.** `Pushes.takeUsable` had one test for both a repeat and a late push, and dropped both.

**Fix.** From cluster version 11, a push that is not refused and is not a remembered repeat has a line. [The design](../every-push-has-a-line.md) has the options. The check of P180 in `lab/promises` now judges all pushes, and not only those that came in order.

**Cost.** About 45 bytes of heap for each copy of a sensor, and 0.5 µs a push. A repeat that is no longer remembered has a second, `late` line.

**Tests.** `EveryPushHasALineTest`, `RecentPushesTest` and `FeedLinesOfASensorTest.pushesThatAreListedNewestFirstAreLate`.
