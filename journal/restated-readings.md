# A feed restates its stations

## The problem

The cluster orders pushes by `taken_at`, which is also their age. A GBFS publisher can correct a count or reopen a station with no new report, so the new statement is no later than the old.
The gateway moved its date forward, by up to five minutes, from what it remembered. Independent checks broke that three ways: with a restart, with a copy that lacked the station, and with a report over five minutes old.
Each left an empty station matching, or a full one rejected with probability 0.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| Keep the gateway's memory on disk | A gateway has no disk today, and a restore or a new machine would still part it from the cluster. |
| Read the cluster's state, and date the statement after it | A key that only pushes cannot read. A count from before a week's closure would also pass for fresh. |
| Date a closure by the station's last report | A closed station is often silent, so it would be unchecked and not rejected. |
| **Give a push a second time, `as_of`** | Chosen. It orders statements, and `taken_at` stays true. |

## The rule

A shard keeps each sensor's latest `as_of`. A push with a later one replaces a push of the same time, or ends a pushed "out of service". It never takes back a read, or a later push with no `as_of`. The first version lacked that last rule, so a feed undid an operator's push.
If a later value is known, or the sensor has moved since, it replaces nothing, and the sensor is unchecked. `Restatements` has the rule.

The gateway uses the copy's time, plus a thousandth of its age. So of two copies with one `last_updated`, the one that was fetched later wins, with no memory.
A cached copy that is a minute older wins only after it has been served for some 17 hours.

We first meant to keep `as_of` as the later end of the newest observation's interval, which needs no new column. But stored samples from that whole interval would then have been disputed.

## Cost

A column of one byte for each sensor, or eight in a shard that has had an `as_of`. The heap guard's figure was not raised for it. Each of a feed's lines is about 35 bytes longer.

It is part of cluster version 9. Until then `as_of` is refused, and `UnfinalizedCluster` sends each batch a second time, dated as 0.3.0 did.

[Readings that give no value](unusable-readings.md) tells what a line with no usable count does.
