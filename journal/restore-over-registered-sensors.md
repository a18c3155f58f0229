# A restore over sensors that are registered already

## The problem

A sensor that a restore adds is installed whole. One that was imported before the restore was patched in three places: `SensorWriter.plan` filled in its fields, an upload gave it its model,
and `Histories.takeOrder` copied five fields of its last push. Each field that a release added had to be added to each of them, and 0.5.0 forgot some. An independent check of the operator's tools found
[a limit without its debt](bugs/restore-breaks-low-limits.md), [a span without its end](bugs/restore-forgets-span.md), and [a debt without its limit](bugs/lifted-daily-limit-stays.md).

## Options

| Option | Verdict |
|---|---|
| Add the forgotten fields to the patches | It mends three scripts and leaves the cause. New fields of `Pushed` were being added in the same hour. |
| Send the upload to every registered sensor, and not only to the blank ones | The upload is a second step after the write, so a search can see the sensor between them. It replaces the habits of a model that was uploaded here, and it cannot carry misses or a storm's flag. |
| Remove the sensor and let it arrive again | It loses what the sensor has said here, and a search misses it meanwhile. |
| Send the whole row with the write, and join the two rows in the shard | Chosen. |

## The design

From cluster version 11, `RestoredRow` builds the row with `BackedUp.intent` in both cases. For a registered sensor it travels in `Registration.owed`. `SavedEvidence` is a pure function of two rows. It starts from
the later of them, so a field that it does not name is kept, and the result goes through `ShardState.install` like an arrival. The directory calls the same function to see whether a write is needed at all,
so a second restore still changes no version.

Both branches of `Registrar.place` end in `settle`. It bounds the debt by a rule, and then adds what the backup owes. The rule is that no past contact needs more than the greater of a quiet hour and a spent budget under the present limits.

The other way to mend the lifted limit was to carry the limit under which a debt arose, and to forgive only when it differs. That needs a new stored field, does nothing for the tombstones and sensors that are stuck already,
and is one more adjustment by event. Its one merit is that a debt which is greater than any rule explains would be kept. The only such debt is that of `sensors uncap`, and a quiet hour covers that too, since the device has been restarted.

## Wrong guesses

- The first version gave a sensor of another capacity its model, as a change of capacity does. `RestoreTest` says that such a model is not restored, and the manual says so too. The sensor now gets only its order.
- A sensor whose only push was a fault code has an order and a blank model. The first version took the backup's row again at each restore, and so gave it a new version each time.
- Reading the code showed one more way to lose a field. The restore's request gave way to an import with a later ticket, and so passed the sensor over for good. See [its entry](bugs/later-import-keeps-out-restore.md).

## Tests

| Test | Model |
|---|---|
| `EveryFieldTest.anyPathsAroundARestoreEndAsTheRestoreAlone` | A twin that only restored. The other cluster imports, restarts, splits and restores in a random order. |
| `EveryLimitTest` | The list of contacts of 16 sensors with every mix of limits, through removals, changes of kind, imports and restores. |
| `OrderAcrossRestoreTest` | The true order of two pushes, one in each cluster, for 400 docks. |

## Cost

A restore now reads the model of each sensor that is registered, where it read only those with no reading. A sensor that takes the backup's evidence leaves a departed slot until the next compaction, as after a change of its attributes.
The old patches stay for clusters whose upgrade is not finalized.

## Left

A push whose time is in the future casts doubt only on what is known when it arrives. If the sensor has said nothing yet, it leaves no trace, and the backup's value is then believed. The runbook stops sources until the restore has ended.
