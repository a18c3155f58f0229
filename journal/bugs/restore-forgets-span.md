# A restore forgot the span of an imported sensor's last push

**Found by** an independent check of the operator's tools, on a real server.

**How it showed.** Three docks were imported before their restore. A late push inside the span of their last then gave each a sure label, where it should have left a doubt.
The same check saw that an older push, which reached such a dock before the restore, beat the backup's later value.

**Cause.** `Histories.takeOrder` copied five fields of `Pushed`, and not `until_ms`. Only sensors that had said nothing got the backup's order at all.

**Fix.** From cluster version 11 the shard [joins the two whole rows](../restore-over-registered-sensors.md).

**Tests.** `OrderAcrossRestoreTest` and `EveryFieldTest.anyPathsAroundARestoreEndAsTheRestoreAlone`.

**Cost.** A sensor whose two readings differ, and are within 2 s by the clocks of two clusters, is unchecked until its next.
