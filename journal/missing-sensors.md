# What the cluster says while sensors are missing

**Problem.** Searches knew when sensors were missing, and nothing else did. A look-up gave a 404, a listing looked whole, and [an import put defaults in the place of what the backup had](bugs/import-erases-missing-sensors.md).
Pushes knew too much: they [waited for a restore that nobody had begun](bugs/loss-blocks-pushes.md).

**Design.** `MissingSensors` alone says what it means that an id has no sensor. It may be named as lost, be lost for all that anyone knows, or be in a restore that has not finished. Reads, writes, uploads, dry runs and pushes all ask it.

## A write for a sensor that may be missing

| Option | Result |
|---|---|
| Take it, and let the restore fill in the fields that it left out | Until then a sensor that must never be contacted has 30 reads an hour, and a shared battery can get 50. |
| Refuse every registration | A loss in one district would stop writes in all. |
| **Refuse it if it leaves a field out** | Chosen. A write that gives every field erases nothing by accident. Where the lost sensors have no names, only writes into the lost areas are refused. |

The reply is a 409. Clients repeat a 503 on every server, and no server can do better.

A new cluster knows of no loss before its restore has begun. There the restore [fills in what was left out](registered-before-restore.md).

## Whether a backup covers a loss after the metadata was forced

[The mark](what-a-backup-covers.md) shows that no sensor was added, but only in metadata that has lost nothing. Take a lone survivor that last heard of the others at some moment. They may have died then.
Or it was cut off, and they added a sensor and died later. Its disk is the same in both cases, so no rule can exit with 0 in the first and with 1 in the second.

Trusting a survivor that was never restarted would have passed both scripts that showed these bugs, and been wrong after any partition. Making a registration wait for every server would be right, but one dead server would stop them all.
So forced metadata vouches for no backup, and the operator ends the loss with `restore --abandon`.
