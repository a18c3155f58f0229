# A push replaced a report that was made after it

**How it showed.** In a fault simulation, a sensor reported under an arm that had been given up. A push that was taken a few seconds before the report, and arrived after it, then replaced it.
That breaks [the rule](../../docs/reference/pushes.md#what-is-promised) that a push never replaces a later reading.

**Cause.** A report is stored with a date 10 s early, to allow for its radio, and earlier still by its gateway's doubt. So a push must be compared with the time at which the report was made.
Nothing recorded that time for the purpose. It was inferred from the arm, or from a `seq` above every charge's and push's. A report whose number a push has passed leaves neither sign, since it is numbered as a push is.
A reported "out of service" leaves neither, even under a live arm, so an earlier push put such a sensor back in service.

**Fix.** For a sensor that has pushed, the shard keeps the last report's number, value and times until a later push comes. `ReportOrder` compares pushes with that.
If the two differ and may have come in either order, the sensor is `unchecked` until its next value.

| Smaller fix | Why not |
|---|---|
| Note the report on its arm | There is no arm on record if its confirmation or the ledger was lost. |
| Raise the time of the sensor's last push to the report's | That time also teaches the sensor's period, and cannot express doubt. |
| Store the report with a later date | Its age could be too young. |

**Versions.** Nothing changes for a sensor that has never pushed, and no release before 0.3.0 has pushes. Their logs apply as before, so neither `Readings.RULES` nor the cluster version rises.

**Tests.** In `PushesTest`, `aReportOfAnArmThatWasGivenUpOutlastsAPushFromJustBeforeIt` and `aReportedOutOfServiceOutlastsAPushFromJustBeforeIt` fail without the fix. Those beside them cover a snapshot, doubt, a repeat and a wrong clock.

**What that left open in 0.3.0.**

- A report from before a sensor's first push was not kept. So that one push could still undo an "out of service" that was reported just after it was taken.
- If the push arrived first, a passed report that was made within 10 s of it was dropped, and the older value stayed.

**The second fix.** `ReportOrder` gave way to [the one rule of order](../reading-order.md), which keeps every sensor's newest observation. Both cases now leave the sensor unchecked.
The first fix also took a report to be made when its gateway heard it, though the radio may have held it for 10 s. A push from those seconds may be the later one, so it now disputes the report.

`PushesTest.aReportedOutOfServiceOutlastsTheSensorsFirstPushFromJustBeforeIt` was expected to fail, and passes. `ReadingOrderTest.aPassedReportFromJustAfterAPushIsNotDroppedInSilence` has the other case.
