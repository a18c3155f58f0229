# A device's past hour

## The problem

[Shares](shared-devices.md) bound what a device's sensors may spend from now on. Twice the battery had a past that no share covered: [a sensor joined it](bugs/joining-a-device.md) (32 contacts in a minute),
and [the cluster was restored](bugs/restore-forgets-held-shares.md) (31 in five minutes).

## A sensor that joins

These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| It claims its old budget, which is freed after an hour | Two sensors with 30 each could never be declared as one device. A budget that was lowered a minute before also hides the hour. |
| It claims what its ledger shows | A bucket knows the last few minutes, and not the hour. |
| It claims what the lists of contacts show | Those may be incomplete, and it can be read again before the write reaches its shard. |
| **Its share is marked for an hour, and others that rise beside it rest** | It refuses nothing, and uses the rest and the timer that recoveries have. |

Those that join claim first within a batch, so the order of an import's rows does not matter there. Rows in an earlier batch were on a battery that had not yet been declared.
Sensors that join with no budget share one mark, which keeps a device's list bounded.

## A restore

Putting the table of shares in the backup would miss whatever changed afterwards. So a restore assumes the worst: every sensor with a device rests for an hour, and so does any that gains a share in that hour.
The step that counts all budgets as spent does this, so it also runs when a spare takes over.

## Arms

An arm heeds no share, so a sensor cannot join while it is known to hold one. An abandoned arm never provably ends, and refusing that sensor for ever would leave its battery undeclared.
Its share is therefore at least 5 for each such arm and 1 for its reads, and the 5 stay held after its removal. Registering it off the device frees them.

## What it cost

Sensors that are declared as one device after they were registered go unread for an hour, unless only one joins. So do all sensors with a device after any restore, even of the cluster's own backup, which the servers cannot tell from another's.
They still take pushed readings. A sensor with `reports` needs two writes to join a device. The mark, and the rest of sensors that were registered before the restore, need cluster version 9.
