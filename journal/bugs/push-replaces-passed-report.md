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

**Limits.**

- A report from before a sensor's first push is not kept. So that one push can still undo an "out of service" that was reported just after it was taken.
  This is open, and `aReportedOutOfServiceOutlastsTheSensorsFirstPushFromJustBeforeIt` is expected to fail. Keeping every sensor's report would change snapshots, so it would have to wait for the cluster version.
- If the push arrives first, a passed report that was made within 10 s of it, plus the doubt, is dropped as if the radio had lost it. The push stays, with its true age.
