# Sensors that are registered in a new cluster before its restore

**Problem.** A new cluster cannot know that a restore is coming, so it takes each id for a new sensor. That [lost the backup's fields](bugs/import-before-restore-wins.md), and [let a sample from a former place match](bugs/former-place-matches-after-restore.md).

**Design.** The directory's row keeps what the first registration assumed: its time, and the fields that no write has given since (`Assumptions`). A restore puts both right. Rows get this only from cluster version 9.

## Fields

| Option | Result |
|---|---|
| Refuse to restore into a cluster that has sensors | The operator must start again, and lose what was pushed meanwhile. A spare could never take over. Not built. |
| Let the backup win | It undoes acknowledged writes. Not built. |
| Take the backup's value wherever the field has its default, as for settings | It stores nothing, but pauses a sensor that the operator has just resumed. Not built. |
| **Remember which fields were given** | Chosen. A write that changes nothing counts too. |

A device can fail to fit. If its shares are taken, the sensor gets a budget of 0, like any that is restored. A sensor that has been given `reports` gets no device.
A budget that was given with no device is cut to the backup's share, which is the one case where a given value changes. The other choice was to let a shared battery pass its 30 contacts.

## The place

| No sample counts from before | Result |
|---|---|
| The restore | It erases readings that the new cluster has rightly acknowledged. Not built. |
| The cluster's creation | A spare may be older than the move. Not built. |
| **The id's registration here** | Chosen. It is the earliest time at which the sensor is known to have been at this place. |

**Cost.** 8 bytes for each id on each replica of the directory. A sensor that the backup lacks loses a reading from before its registration, as one that is registered after the restore always has.

**Limits.** Until the restore, the sensors do have the defaults, and may be read 30 times an hour. A write that overtakes the restore's own batch makes it pass that sensor over, and a second run then fills it in.
