# `status` counted a merge's sensors twice

**How it showed.** Asked every millisecond through a merge of two shards of 20, `status` said 40, 60 and 40.

**Cause.** The lower shard reported its whole table, with the rows that it had taken and did not yet answer for. The donor reported those too.

**Fix.** A shard's report leaves out the live rows beyond its range. They are counted after each entry that brings some, and only among the slots that the merge has added.

**Test.** `MergeTest.shouldCountEachSensorOnceThroughout`.
